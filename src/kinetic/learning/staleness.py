"""How the age of a true gradient, read from its version tags, sets its weight in the bias."""

from kinetic.learning.settings import PredictorSettings

MEMORY_DELAYS = 2.0  # time constant of the bias, in delays; shorter ones oscillate, and longer ones lag
MEMORY_STEPS_MIN = 100.0
POLYNOMIAL_STEPS, POLYNOMIAL_POWER = 500.0, 0.25
HINGE_STEPS, HINGE_HALVING_STEPS = 500.0, 3000.0
HALVING_DRIFT = 0.5


def compute_memory_steps(delay_steps: float) -> float:
    """Return the time constant of the bias's moving average."""
    return max(MEMORY_STEPS_MIN, MEMORY_DELAYS * delay_steps)


def compute_staleness_weight(
    settings: PredictorSettings, delay_steps: float, step_count: float, weight_drift: float
) -> float:
    """Return a weight that is positive for every age, unless `bias_weight` is 0.

    `step_count` is the number of steps so far, and `weight_drift` is
    `|weights now - weights of the forward pass| / |weights now|`.
    """
    match settings.staleness_weighting:
        case "relative":  # weights change quickly in a young run, and slowly in an old one
            divisor = ((step_count + 1) / (max(0.0, step_count - delay_steps) + 1)) ** 2
        case "constant":
            divisor = 1.0
        case "polynomial":
            divisor = (1 + delay_steps / POLYNOMIAL_STEPS) ** POLYNOMIAL_POWER
        case "hinge":
            divisor = 1 + max(0.0, delay_steps - HINGE_STEPS) / HINGE_HALVING_STEPS
        case "drift":
            divisor = 1 + (weight_drift / HALVING_DRIFT) ** 2
    return settings.bias_weight / divisor
