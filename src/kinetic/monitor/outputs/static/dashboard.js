// Polls snapshot.json and redraws the page. Data enters the document only as text nodes and attribute values.

const POLL_MILLISECONDS = 1000;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const CELL_TEXT_WIDTH_MIN = 42;
const NARROW_SCREEN = window.matchMedia("(max-width: 1100px)"); // as in dashboard.css
const TIME_STEPS_SECONDS = [1, 5, 15, 30, 60, 300, 900, 1800, 3600, 10_800, 21_600, 43_200, 86_400];
const STATE_SYMBOLS = { running: "", waiting: "", complete: "", lagging: "▼", handover: "⇄", starting: "…", paused: "‖", stopped: "‖" };
const HELD_OUT_RISE_MIN = 0.05;
const GAP_SECONDS_MIN = 5;
const GAP_SPACING_RATIO = 3;
const ROUTINE_EVENT_COUNT = 3;
const GLOSSARY = {
  "True gradient": "One that is backpropagated from the real loss. Until it returns, a stage trains on its predictor's estimate.",
  "Saved at every stage": "Microbatches whose update is on disk at all stages.",
  Goodput: "The rate at which microbatches are saved at every stage. It is 0 while any stage saves nothing.",
  "Time left": "The unsaved microbatches over the mean goodput of the last 5 minutes.",
  "Time lost": "How much sooner the run would have reached this step without lag and failures. Stops do not count.",
  "Training loss": "The real loss at the last stage. Its best is the lowest level that it has held for 128 steps.",
  "Held-out loss": "The loss of saved weights on data that is not trained on. It is not measured while a stage is cut off.",
  "Round trip": "The median time from a batch's first forward pass to the return of its true gradient, over the last 10 s.",
  Bottleneck: "The stage that limits the chain: one that cannot advance, or else the one whose backlog takes longest, or else the busiest. A standby's load counts against the stage that needs it.",
  State: "Green: running, or waiting for the window or for input. ▼: lagging. ⇄: a leader hands over. ‖: paused at a limit. …: starting. ×: not working.",
  Window: "The few steps of work that may wait between two stages. It opens to K only in front of a lagging stage.",
  Lagging: "Far slower than the stage's own usual speed. Standbys take its work. Without any, it sheds optional passes.",
  Rate: "Microbatches a second that the stage saves.",
  Queue: "Batches that wait for the stage. Far more than the window is a backlog.",
  "Buffer fill": "The fullest replica's share of limits.buffer_bytes. At 100% the stage pauses.",
  Staleness: "How many steps late the stage's newest true gradient is. At the limit K the stage pauses.",
  Agreement: "How well the predictor's gradients have matched the true ones, from 0 (unrelated) to 1.",
  Trust: "The weight that the stage gives to its predictor. It does not show that the loss is falling.",
  "Interim gradients": "Estimates that a stage sends to earlier stages while its own output waits. They are not true gradients.",
  "Slowest replica": "How much longer its passes take than those of the stage's other replicas, over the last 10 s.",
  Replicas: "Workers that serve the stage. One with an active standby counts at both stages by its share of time.",
  "Missing replicas": "Replicas that the stage should have, and that its leader does not hear or that never joined.",
  Overdue: "A replica whose pass or report is so late that its batches run on the others.",
  Spare: "A running worker without a stage. It takes the slot of a replica that is gone.",
  Term: "Rises by one with each new leader of a stage.",
};

let snapshot = null;
let errorText = null;
let receivedAt = 0;
let selectedStage = null;
let centeredStage = null;
let pressedElement = null;

const getElement = (id) => document.getElementById(id);
const formatNumber = (value, digits = 0) =>
  value == null ? "–" : value.toLocaleString("en-US", { minimumFractionDigits: digits, maximumFractionDigits: digits });
const formatPercent = (fraction) => `${formatNumber(100 * fraction)}%`;
const formatCompact = (value) => value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 4 });
const formatRate = (value) => formatNumber(value, value > 0 && value < 10 ? 2 : 0);
const formatSeconds = (seconds) =>
  seconds < 1 ? `${Number((1000 * seconds).toPrecision(3))} ms` : `${Number(seconds.toPrecision(3))} s`;
// The Swedish locale writes local time as ISO 8601 does: 2027-01-31 23:59:00.
const formatTime = (seconds) => new Date(1000 * seconds).toLocaleString("sv-SE");

function formatDuration(seconds) {
  if (seconds == null) return "–";
  const [hours, rest] = [Math.floor(Math.round(seconds) / 3600), Math.round(seconds) % 3600];
  const text = new Date(1000 * rest).toISOString().slice(14, 19);
  return hours ? `${hours}:${text}` : text.replace(/^0/, "");
}

function formatBytes(count) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, count)) / 10));
  return `${Number((count / 1024 ** exponent).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);
const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
const createRow = (tag, values, attributes = {}) =>
  createElement("tr", attributes, ...values.map((value) => createElement(tag, {}, value)));

const explainLabel = (label) => (label in GLOSSARY ? { title: GLOSSARY[label] } : {});
const isWorking = (stage) => ["running", "waiting"].includes(stage.state);
const getDisplayState = (stage) =>
  stage.is_handing_over ? "handover" : stage.is_lagging && isWorking(stage) ? "lagging" : stage.is_awaiting_input ? "waiting" : stage.state;
// A new leader lists its followers only after they have joined.
const countMissingReplicas = (status) =>
  status.stages.reduce((sum, stage) => sum + (stage.is_handing_over ? 0 : stage.missing_replica_count), 0);
const hasBacklog = (status) => status.stages.some((stage) => stage.backlog_steps);

// Replacing a node would clear a selection in it, or lose the click or the drag that has begun on it.
function updateElement(element, ...children) {
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(element, true);
  if (isSelected || element.contains(pressedElement)) return;
  const focusedStage = element.contains(document.activeElement) && document.activeElement.dataset.stage;
  element.replaceChildren(...children);
  if (focusedStage) element.querySelector(`button[data-stage="${focusedStage}"]`)?.focus({ preventScroll: true });
}

// The badge and the error follow the run even while they are selected.
function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function drawHeader({ name, status }) {
  const state = errorText ? "unknown" : status.state;
  const hasLossWarning = status.loss_excess > 0 && ["running", "complete"].includes(state);
  const isIdle = state === "running" && status.microbatches_per_second === 0;
  const missingCount = state === "running" ? countMissingReplicas(status) : 0;
  const warning = [
    hasLossWarning && "loss above its best",
    missingCount && `${missingCount} missing ${missingCount > 1 ? "replicas" : "replica"}`,
    isIdle && "saving nothing",
  ].find(Boolean);
  const label = warning ? `${state} · ${warning}` : state;
  const spareCount = status.spares.length;
  const spares = spareCount ? ` + ${spareCount} ${spareCount > 1 ? "spares" : "spare"}` : "";
  document.title = `${label} · ${name} · Kinetic`;
  getElement("state").dataset.state = warning ? "warning" : state;
  setText(getElement("state"), label);
  setText(getElement("name"), name);
  const counts = status.stages.map((stage) => stage.expected_replica_count || status.replica_count);
  const replicaRange = [...new Set([Math.min(...counts), Math.max(...counts)])].join("–");
  setText(
    getElement("shape"),
    `${status.stages.length} stages × ${replicaRange}${spares} · rule ${status.rule} · ` +
      `K = ${formatNumber(status.max_staleness_steps)} steps · buffer ${formatBytes(status.buffer_bytes_max)}`,
  );
}

function drawSummary({ status, reasons, held_out: heldOut, delay_summary: delaySummary, loss_summary: lossSummary }) {
  // The periodic sample and the whole held-out set have different losses.
  const isSample = (entry) => entry.message?.startsWith("After ");
  const comparable = heldOut.filter((entry) => isSample(entry) === isSample(heldOut.at(-1)));
  const losses = comparable.map((entry) => entry.metrics?.loss ?? Infinity);
  const [newestLoss, lowestLoss] = [losses.at(-1), Math.min(...losses)];
  const hasRisen = newestLoss > lowestLoss + HELD_OUT_RISE_MIN * Math.abs(lowestLoss);
  const isReasonRepeated = delaySummary && status.reason === `stage ${status.bottleneck_stage} ${status.bottleneck_reason}`;
  const lines = [
    [status.state === "running" ? "warning" : status.state, status.reason && !isReasonRepeated && `Run ${status.state}: ${status.reason}`],
    ...reasons.filter(([state]) => state === "missing" && status.state === "running"),
    [status.state === "stalled" ? "stalled" : hasBacklog(status) ? "warning" : "running", delaySummary],
    [status.loss_excess ? "failed" : lossSummary ? "running" : "unknown", lossSummary ?? "The run has too few steps to judge its training loss."],
    ["warning", hasRisen && `The held-out loss of ${formatNumber(newestLoss, 3)} is above its best of ${formatNumber(lowestLoss, 3)}.`],
  ];
  const shownLines = lines.filter(([, text]) => text);
  updateElement(getElement("summary"), ...shownLines.map(([state, text]) => createElement("p", { "data-state": state }, text)));
}

function drawFigures({ status, time, held_out: heldOut }) {
  const { loss, ...others } = heldOut.at(-1)?.metrics ?? {};
  const otherMetrics = Object.entries(others).map(([name, value]) => `${name} ${formatNumber(value, 3)}`);
  const isFinal = heldOut.at(-1)?.message?.startsWith("Final");
  const age = heldOut.length ? [`${formatDuration(Math.max(0, time - heldOut.at(-1).time))} ago`] : [];
  const formatRoundTrip = (milliseconds) => (milliseconds == null ? "–" : formatSeconds(milliseconds / 1000));
  const goodput = ["stopped", "dead", "failed"].includes(status.state) ? 0 : status.microbatches_per_second;
  const lost = status.lost_time;
  const figures = [
    [
      "Saved at every stage",
      `${formatNumber(Math.floor((1000 * status.saved_microbatches) / status.total_microbatches) / 10, 1)}%`,
      `${status.is_store_trusted ? "" : "at least "}${formatNumber(status.saved_microbatches)} of ${formatNumber(status.total_microbatches)}`,
    ],
    ["Goodput", formatRate(goodput), "microbatches a second"],
    ["Time left", formatDuration(status.remaining_seconds), "at the goodput of the last 5 minutes"],
    [
      "Time lost",
      `${lost?.is_rate_uncertain ? "≈ " : ""}${formatDuration(lost && lost.lag_seconds + lost.failure_seconds)}`,
      lost ? `of ${formatDuration(lost.wall_seconds)}: lag ${formatDuration(lost.lag_seconds)}, failures ${formatDuration(lost.failure_seconds)}` : "",
    ],
    ["Training loss", formatNumber(status.loss, 3), "moving average"],
    [isFinal ? "Final held-out loss" : "Held-out loss", formatNumber(loss, 3), [...age, ...otherMetrics].join(", ")],
    ["Round trip", formatRoundTrip(status.round_trip_p50_ms), `last 10 s; p99 ${formatRoundTrip(status.round_trip_p99_ms)}`],
    ["Bottleneck", status.bottleneck_stage == null ? "–" : `Stage ${status.bottleneck_stage}`, status.bottleneck_reason ?? ""],
  ];
  updateElement(
    getElement("figures"),
    ...figures.map(([label, value, detail]) =>
      createElement(
        "div",
        {},
        createElement("dt", explainLabel(label), label),
        createElement("dd", {}, value),
        createElement("dd", { class: "muted" }, detail),
      ),
    ),
  );
}

function drawReasons({ status, reasons }) {
  // In a healthy chain, other stages wait for the window at each moment.
  const items = reasons.filter(([state]) => state !== "waiting" || hasBacklog(status) || status.state === "stalled");
  if (!items.length && status.state === "running") items.push(["running", "No stage lags, and no limit holds the run back."]);
  updateElement(getElement("reasons"), ...items.map(([state, text]) => createElement("li", { "data-state": state }, text)));
}

function drawOverview({ status }, currentStage) {
  const createButton = (stageStatus) => {
    const [stage, state] = [stageStatus.stage, getDisplayState(stageStatus)];
    const attributes = { "data-stage": stage, "data-state": state, "aria-pressed": stage === currentStage };
    const className = stage === status.bottleneck_stage ? "bottleneck" : "";
    return createElement("button", { ...attributes, class: className, "aria-label": `Stage ${stage}: ${state}` }, stage);
  };
  updateElement(getElement("overview"), ...status.stages.map(createButton));
}

function listHeatMapRows(status) {
  const rateLimit = Math.max(...status.stages.map((stage) => stage.microbatches_per_second ?? 0)) || 1;
  const interimLimit = Math.max(...status.stages.map((stage) => stage.interim_batches_per_second ?? 0)) || 1;
  const queueLimit = Math.max(32, ...status.stages.map((stage) => stage.waiting_batches));
  const readPredictor = (read) => (stage) =>
    status.rule === "synthetic" && stage.stage < status.stages.length - 1 ? read(stage) : null;
  const formatFraction = (value) => formatNumber(value, 2);
  const readSlowdown = (stage) => Math.max(1, ...stage.replicas.map((replica) => replica.slowdown)) - 1;
  const slowdownLimit = Math.max(3, ...status.stages.map(readSlowdown));
  const countReplicas = (stage) => stage.replicas.reduce((sum, replica) => sum + replica.time_share, 0);
  const replicaLimit = Math.max(...status.stages.map(countReplicas), status.replica_count);
  const replicaRows = [
    ["Slowest replica", "orange", readSlowdown, slowdownLimit, (value) => `+${formatPercent(value)}`, " pass time"],
    ["Replicas", "blue", countReplicas, replicaLimit, formatCompact, ""],
    ["Missing replicas", "red", (stage) => stage.missing_replica_count, Math.ceil(status.replica_count / 4), formatNumber, ""],
  ];
  return [
    ["Rate", "blue", (stage) => stage.microbatches_per_second, rateLimit, formatRate, "/s"],
    ["Queue", "purple", (stage) => stage.waiting_batches, queueLimit, formatNumber, " batches"],
    ["Buffer fill", "orange", (stage) => stage.buffer_bytes / status.buffer_bytes_max, 1, formatPercent, ""],
    ["Staleness", "red", readPredictor((stage) => stage.staleness_steps), status.max_staleness_steps, formatNumber, " (K)"],
    ["Agreement", "green", readPredictor((stage) => stage.metrics.agreement), 1, formatFraction, ""],
    ["Trust", "green", readPredictor((stage) => stage.metrics.trust), 1, formatFraction, ""],
    ["Interim gradients", "purple", readPredictor((stage) => stage.interim_batches_per_second), interimLimit, formatRate, "/s"],
    ...(status.replica_count > 1 || status.stages.some((stage) => stage.expected_replica_count > 1) ? replicaRows : []),
  ];
}

function drawHeatMap({ status }, currentStage) {
  const heatMap = getElement("heat-map");
  const viewport = getElement("heat-map-viewport");
  const hasText = NARROW_SCREEN.matches || (viewport.clientWidth - 260) / status.stages.length >= CELL_TEXT_WIDTH_MIN;
  const createCells = (label, scale, createCell) => [
    createElement("span", { class: "label", ...explainLabel(label) }, label),
    ...status.stages.map((stage) => fillElement(createCell(stage), { "data-stage": stage.stage }, [])),
    createElement("span", { class: "scale" }, scale),
  ];
  const cells = [
    ...createCells("Stage", "", (stage) =>
      createElement("button", { "aria-pressed": stage.stage === currentStage }, stage.stage),
    ),
    ...createCells("State", "", (stage) =>
      createElement(
        "span",
        {
          class: stage.stage === status.bottleneck_stage ? "cell bottleneck" : "cell",
          "data-state": getDisplayState(stage),
          title: `Stage ${stage.stage}: ${stage.reason ?? getDisplayState(stage)}`,
        },
        STATE_SYMBOLS[getDisplayState(stage)] ?? "×",
      ),
    ),
  ];
  for (const [label, hue, readValue, limit, formatValue, unit] of listHeatMapRows(status)) {
    const createCell = (stage) => {
      const value = readValue(stage);
      const level = Math.min(1, Math.max(0, (value ?? 0) / limit));
      const title = `Stage ${stage.stage}, ${label.toLowerCase()}: ${formatValue(value)}`;
      const attributes = { class: "cell", title };
      const cell = createElement("span", attributes, hasText || value == null ? formatValue(value) : "");
      cell.style.setProperty("--hue", `var(--${hue}-fill)`);
      cell.style.setProperty("--level", formatPercent(level));
      return cell;
    };
    cells.push(...createCells(label, `0 to ${formatValue(limit)}${unit}`, createCell));
  }
  heatMap.style.setProperty("--stages", status.stages.length);
  updateElement(heatMap, ...cells);
  // The map scrolls only when the page opens and when the user selects a stage.
  if (centeredStage === null || (selectedStage !== null && centeredStage !== selectedStage)) {
    centeredStage = currentStage;
    const button = heatMap.querySelector(`button[data-stage="${currentStage}"]`);
    viewport.scrollLeft = button.offsetLeft - 0.6 * viewport.clientWidth;
  }
}

function listMultiples(low, high, step, offset = 0) {
  const first = Math.ceil((low - offset) / step);
  const count = Math.floor((high - offset) / step) - first + 1;
  return Array.from({ length: count }, (_, index) => offset + (first + index) * step);
}

function listTicks(low, high, count) {
  const rough = (high - low) / count;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((candidate) => candidate >= rough);
  return listMultiples(low, high, step).map((value) => [value, formatCompact(value)]);
}

function listTimeTicks(low, high, count) {
  const rough = (high - low) / count;
  const step = TIME_STEPS_SECONDS.find((candidate) => candidate >= rough) ?? 86_400 * Math.ceil(rough / 86_400);
  const [start, end] = step >= 86_400 ? [0, 10] : [5, step >= 60 ? 16 : 19];
  const ticks = listMultiples(low, high, step, 60 * new Date(1000 * high).getTimezoneOffset());
  return ticks.map((seconds) => [seconds, formatTime(seconds).slice(start, end)]);
}

function drawChart(svg, series, listXTicks, { isFromZero, xStart = Infinity }) {
  const points = series.flatMap((item) => item.points);
  const { width, height } = svg.getBoundingClientRect();
  if (!points.length) {
    updateElement(svg, createShape("text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, "No data yet"));
    return;
  }
  const [xs, ys] = [0, 1].map((axis) => points.map((point) => point[axis]));
  const [xLow, xHigh] = [Math.min(...xs, xStart), Math.max(...xs, Math.min(...xs) + 1)];
  const margin = 0.06 * (Math.max(...ys) - Math.min(...ys) || 1);
  const [yLow, yHigh] = [isFromZero ? 0 : Math.min(...ys) - margin, Math.max(...ys) + margin];
  const [left, right, top, bottom] = [40, width - 44, 6, height - 20];
  const scaleX = (x) => left + ((x - xLow) / (xHigh - xLow)) * (right - left);
  const scaleY = (y) => bottom - ((y - yLow) / (yHigh - yLow)) * (bottom - top);
  const shapes = [];
  for (const [y, label] of listTicks(yLow, yHigh, 6)) {
    shapes.push(createShape("line", { x1: left, x2: right, y1: scaleY(y), y2: scaleY(y) }));
    shapes.push(createShape("text", { x: left - 6, y: scaleY(y) + 4, "text-anchor": "end" }, label));
  }
  for (const [x, label] of listXTicks(xLow, xHigh, Math.max(3, width / (listXTicks === listTicks ? 70 : 130)))) {
    shapes.push(createShape("text", { x: scaleX(x), y: height - 4, "text-anchor": "middle" }, label));
  }
  for (const item of series) {
    const scaled = item.points.map(([x, y]) => [scaleX(x), scaleY(y)]);
    const markers = item.name === "held-out" && scaled.length <= 60 ? scaled : scaled.slice(-1);
    shapes.push(createShape("polyline", { class: item.name, points: scaled.join(" ") }));
    shapes.push(...markers.map(([cx, cy]) => createShape("circle", { class: item.name, cx, cy, r: 3 })));
  }
  updateElement(svg, ...shapes);
}

// Nothing is logged while a run is stopped. Old entries are far apart too, but then so are their neighbours.
function listGoodputPoints(training) {
  const entries = training.filter((entry) => entry.metrics?.microbatches_per_second != null);
  return entries.flatMap((entry, index) => {
    const [previous, point] = [entries[index - 1] ?? entry, [entry.time, entry.metrics.microbatches_per_second]];
    const seconds = entry.time - previous.time;
    const rate = Math.max(0, entry.saved_microbatches - previous.saved_microbatches) / seconds;
    const isGap = seconds > GAP_SECONDS_MIN && rate < Math.max(point[1], previous.metrics.microbatches_per_second) / 2;
    const spacing = Math.min(previous.time - (entries[index - 2]?.time ?? -Infinity), (entries[index + 1]?.time ?? Infinity) - entry.time);
    const gapRate = seconds > GAP_SPACING_RATIO * spacing ? 0 : rate;
    return isGap ? [[previous.time, gapRate], [entry.time, gapRate], point] : [point];
  });
}

function drawCharts({ training, held_out: heldOut }) {
  const createSeries = (name, entries, xField, metric) => ({
    name,
    points: entries.map((entry) => [entry[xField], entry.metrics?.[metric]]).filter(([, y]) => y != null),
  });
  const losses = [
    createSeries("training", training, "saved_microbatches", "loss"),
    createSeries("held-out", heldOut, "saved_microbatches", "loss"),
  ];
  drawChart(getElement("loss"), losses, listTicks, { isFromZero: false });
  const staleness = createSeries("staleness", training, "saved_microbatches", "staleness_steps");
  drawChart(getElement("staleness"), [staleness], listTicks, { isFromZero: true, xStart: heldOut[0]?.saved_microbatches });
  const goodput = { name: "training", points: listGoodputPoints(training) };
  drawChart(getElement("goodput"), [goodput], listTimeTicks, { isFromZero: true });
}

function describeRole({ state, is_leader: isLeader, is_standby: isStandby, lent_by_stage: ownStage, time_share: timeShare }) {
  const role = isLeader ? "leader" : "follower";
  if (state === "unknown") return role; // its last report is outdated
  if (ownStage != null) return `${role}, standby with ${formatPercent(timeShare)} of a stage ${ownStage} worker`;
  if (isStandby) return `${role}, a spare`;
  return timeShare < 1 ? `${role}, ${formatPercent(1 - timeShare)} for standbys` : role;
}

function drawStage(stage) {
  const details =
    `${getDisplayState(stage)} · replicas ${stage.replicas.length} · term ${stage.term} · step ${formatNumber(stage.step)} · ` +
    `saved ${formatNumber(stage.saved_step)} · staleness ${formatNumber(stage.staleness_steps)}` +
    (stage.metrics.trust == null ? "" : ` · trust ${formatNumber(stage.metrics.trust, 2)}`);
  updateElement(getElement("stage-title"), `Stage ${stage.stage} `, createElement("span", { class: "muted" }, details));
  const createReplicaRow = (replica, state, role, figures) =>
    createRow("td", [replica.address, state, role, replica.host, replica.pid ?? "–", ...figures], { "data-state": state });
  const noFigures = Array(8).fill("–");
  const listFigures = (replica) => [
    replica.batch_share == null ? "–" : formatPercent(replica.batch_share),
    replica.pass_seconds ? formatSeconds(replica.pass_seconds) : "–",
    formatPercent(replica.utilization),
    replica.pause ?? "–",
    formatBytes(replica.rss_bytes),
    formatBytes(replica.buffer_bytes),
    formatNumber(replica.inbox_batches),
    formatNumber(replica.outbox_batches),
  ];
  // Those that need attention come first, since 20 rows do not fit.
  const replicas = stage.replicas.toSorted((first, second) => (first.state === "running") - (second.state === "running"));
  updateElement(
    getElement("replicas"),
    createRow("th", ["Address", "State", "Role", "Host", "PID", "Share", "Batch time", "Busy", "Pause", "Memory", "Buffer", "Inbox", "Outbox"]),
    ...stage.missing_replicas.map((replica) => createReplicaRow(replica, "missing", "–", noFigures)),
    ...replicas.map((replica) => {
      const figures = replica.state === "unknown" ? noFigures : listFigures(replica);
      return createReplicaRow(replica, replica.state, describeRole(replica), figures);
    }),
  );
}

function drawLostTime({ status }) {
  for (const [key, title] of [["stages", "Stage"], ["hosts", "Machine"]]) {
    const causes = (status.lost_time?.[key] ?? []).filter((cause) => cause.lag_seconds + cause.failure_seconds >= 1);
    const rows = causes.map((cause) =>
      createRow("td", [cause.host ?? cause.stage, formatDuration(cause.lag_seconds), formatDuration(cause.failure_seconds)]),
    );
    getElement(`lost-${key}`).hidden = !rows.length;
    updateElement(getElement(`lost-${key}`).querySelector("table"), createRow("th", [title, "Lag", "Failures"]), ...rows);
  }
}

function drawSpares({ status }) {
  getElement("spares").hidden = !status.spares.length;
  const rows = status.spares.map((spare) => createRow("td", [spare.address, spare.host, spare.pid]));
  updateElement(getElement("spare-list"), createRow("th", ["Address", "Host", "PID"]), ...rows);
}

function drawEvents({ events, routine_events: routineEvents }) {
  const routine = getElement("all-events").checked ? routineEvents : routineEvents.slice(-ROUTINE_EVENT_COUNT);
  const rows = [...events, ...routine]
    .sort((first, second) => first.time - second.time)
    .reverse()
    .map((entry) => createRow("td", [formatTime(entry.time), entry.message], { class: routine.includes(entry) ? "muted" : "" }));
  updateElement(getElement("events"), ...(rows.length ? rows : [createRow("td", ["None yet", ""])]));
}

function drawCheckpoints({ checkpoints, pending_checkpoint: pendingStages }) {
  const rows = (checkpoints ?? []).map(({ name, target, loss, time, microbatch_count: count, byte_count: byteCount }) => {
    const size = byteCount == null ? "–" : formatBytes(byteCount);
    return createRow("td", [target ? `${name} → ${target}` : name, formatNumber(loss, 3), formatNumber(count), formatTime(time), size]);
  });
  if (pendingStages) {
    const cells = [createElement("td", {}, "pending"), createElement("td", { colspan: 4 }, `waiting for ${pendingStages}`)];
    rows.unshift(createElement("tr", { "data-state": "starting" }, ...cells));
  }
  const header = rows.length ? ["Name", "Held-out loss", "Microbatches", "Time", "Size"] : [checkpoints ? "None yet" : "Needs --log-dir"];
  updateElement(getElement("checkpoints"), createRow("th", header), ...rows);
}

function drawPage() {
  getElement("error").hidden = !errorText;
  const age = snapshot && snapshot.time - snapshot.status_time + (performance.now() - receivedAt) / 1000;
  const ageText = snapshot ? ` The figures below are out of date: they were read ${formatDuration(age)} ago.` : "";
  setText(getElement("error"), errorText ? errorText.replace(/\.?$/, ".") + ageText : "");
  if (!snapshot) return;
  const currentStage = selectedStage ?? snapshot.status.bottleneck_stage ?? 0;
  drawHeader(snapshot);
  drawSummary(snapshot);
  drawFigures(snapshot);
  drawReasons(snapshot);
  drawOverview(snapshot, currentStage);
  drawHeatMap(snapshot, currentStage);
  drawStage(snapshot.status.stages[currentStage]);
  drawLostTime(snapshot);
  drawSpares(snapshot);
  drawCharts(snapshot);
  drawEvents(snapshot);
  drawCheckpoints(snapshot);
}

async function pollSnapshot() {
  try {
    const received = await (await fetch("snapshot.json", { signal: AbortSignal.timeout(10_000) })).json();
    if (snapshot && received.status.run_id !== snapshot.status.run_id) {
      // The port now serves another run, so no panel may keep the previous one's content.
      selectedStage = centeredStage = pressedElement = null;
      getSelection().removeAllRanges();
    }
    [snapshot, errorText, receivedAt] = [received, received.error, performance.now()];
  } catch {
    errorText = "The dashboard server does not answer.";
  }
  setTimeout(pollSnapshot, POLL_MILLISECONDS);
  drawPage();
}

getElement("chain").addEventListener("click", (event) => {
  if (event.target.dataset.stage === undefined) return;
  selectedStage = Number(event.target.dataset.stage);
  getSelection().removeAllRanges();
  drawPage();
});
document.addEventListener("pointerdown", (event) => (pressedElement = event.target));
for (const type of ["pointerup", "pointercancel", "contextmenu"]) {
  document.addEventListener(type, () => (pressedElement = null));
}
document.addEventListener("selectionchange", () => (getElement("selection-note").hidden = getSelection().isCollapsed));
for (const [label, text] of Object.entries(GLOSSARY)) {
  getElement("glossary").append(createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, text)));
}
getElement("all-events").addEventListener("change", drawPage);
window.addEventListener("resize", drawPage);
pollSnapshot();
