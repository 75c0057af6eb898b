# The loss of the 48 x 20 run

The cosine of an early stage falls as the chain's loss gets below its head's, so the built-in model from random weights keeps its full trust.
