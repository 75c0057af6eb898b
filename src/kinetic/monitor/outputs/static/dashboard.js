// Polls snapshot.json and redraws the page. Data enters the document only as text nodes and attribute values.

const POLL_MILLISECONDS = 1000;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const CELL_TEXT_WIDTH_MIN = 42;
const NARROW_SCREEN = window.matchMedia("(max-width: 1100px)"); // as in dashboard.css
const TIME_STEPS_SECONDS = [1, 5, 15, 30, 60, 300, 900, 1800, 3600, 10_800, 21_600, 43_200, 86_400];
const STATE_SYMBOLS = { running: "", complete: "", starting: "…", paused: "‖", stopped: "‖" };

let snapshot = null;
let errorText = null;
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

// Replacing a node would clear a selection in it, or lose the click or the drag that has begun on it.
function updateElement(element, ...children) {
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(element, true);
  if (isSelected || element.contains(pressedElement)) return;
  const focusedStage = element.contains(document.activeElement) && document.activeElement.dataset.stage;
  element.replaceChildren(...children);
  if (focusedStage) element.querySelector(`button[data-stage="${focusedStage}"]`).focus({ preventScroll: true });
}

// The badge and the error follow the run even while they are selected.
function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function drawHeader({ name, status }) {
  const state = errorText ? "unknown" : status.state;
  document.title = `${state} · ${name} · Kinetic`;
  getElement("state").dataset.state = state;
  setText(getElement("state"), state);
  setText(getElement("name"), name);
  setText(
    getElement("shape"),
    `${status.stages.length} stages × ${status.replica_count} · rule ${status.rule} · ` +
      `K = ${formatNumber(status.max_staleness_steps)} steps · buffer ${formatBytes(status.buffer_bytes_max)}`,
  );
}

function drawFigures({ status, held_out: heldOut }) {
  const { loss, ...others } = heldOut.at(-1)?.metrics ?? {};
  const otherMetrics = Object.entries(others).map(([name, value]) => `${name} ${formatNumber(value, 3)}`);
  const isFinal = heldOut.at(-1)?.message?.startsWith("Final");
  const figures = [
    [
      "Saved at every stage",
      `${formatNumber(Math.floor((1000 * status.saved_microbatches) / status.total_microbatches) / 10, 1)}%`,
      `${formatNumber(status.saved_microbatches)} of ${formatNumber(status.total_microbatches)}`,
    ],
    ["Goodput", formatRate(status.microbatches_per_second), "microbatches a second"],
    ["Training loss", formatNumber(status.loss, 3), "moving average"],
    [isFinal ? "Final held-out loss" : "Held-out loss", formatNumber(loss, 3), otherMetrics.join(", ")],
    ["Round trip p50", `${formatNumber(status.round_trip_p50_ms)} ms`, `p99 ${formatNumber(status.round_trip_p99_ms)} ms`],
    ["Bottleneck", status.bottleneck_stage == null ? "–" : `Stage ${status.bottleneck_stage}`, status.bottleneck_reason ?? ""],
  ];
  updateElement(
    getElement("figures"),
    ...figures.map(([label, value, detail]) =>
      createElement(
        "div",
        {},
        createElement("dt", {}, label),
        createElement("dd", {}, value),
        createElement("dd", { class: "muted" }, detail),
      ),
    ),
  );
}

function drawReasons({ status, reasons }) {
  const items = status.reason && status.bottleneck_stage == null ? [[status.state, status.reason], ...reasons] : reasons;
  updateElement(getElement("reasons"), ...items.map(([state, text]) => createElement("li", { "data-state": state }, text)));
}

function drawOverview({ status }, currentStage) {
  const createButton = ({ stage, state }) => {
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
  const replicaLimit = Math.max(...status.stages.map((stage) => stage.replicas.length), status.replica_count);
  const replicaRows = [
    ["Slowest replica", "orange", readSlowdown, 3, (value) => `+${formatPercent(value)}`, " pass time"],
    ["Replicas", "blue", (stage) => stage.replicas.length, replicaLimit, formatNumber, ""],
    ["Missing replicas", "red", (stage) => stage.missing_replicas.length, Math.ceil(status.replica_count / 4), formatNumber, ""],
  ];
  return [
    ["Rate", "blue", (stage) => stage.microbatches_per_second, rateLimit, formatRate, "/s"],
    ["Queue", "purple", (stage) => stage.waiting_batches, queueLimit, formatNumber, " batches"],
    ["Buffer fill", "orange", (stage) => stage.buffer_bytes / status.buffer_bytes_max, 1, formatPercent, ""],
    ["Staleness", "red", readPredictor((stage) => stage.staleness_steps), status.max_staleness_steps, formatNumber, " (K)"],
    ["Agreement", "green", readPredictor((stage) => stage.metrics.agreement), 1, formatFraction, ""],
    ["Trust", "green", readPredictor((stage) => stage.metrics.trust), 1, formatFraction, ""],
    ["Interim gradients", "purple", readPredictor((stage) => stage.interim_batches_per_second), interimLimit, formatRate, "/s"],
    ...(status.replica_count > 1 ? replicaRows : []),
  ];
}

function drawHeatMap({ status }, currentStage) {
  const heatMap = getElement("heat-map");
  const viewport = getElement("heat-map-viewport");
  const hasText = NARROW_SCREEN.matches || (viewport.clientWidth - 260) / status.stages.length >= CELL_TEXT_WIDTH_MIN;
  const createCells = (label, scale, createCell) => [
    createElement("span", { class: "label" }, label),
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
          "data-state": stage.state,
          title: `Stage ${stage.stage}: ${stage.reason ?? stage.state}`,
        },
        STATE_SYMBOLS[stage.state] ?? "×",
      ),
    ),
  ];
  for (const [label, hue, readValue, limit, formatValue, unit] of listHeatMapRows(status)) {
    const createCell = (stage) => {
      const value = readValue(stage);
      const level = Math.min(1, Math.max(0, (value ?? 0) / limit));
      const title = `Stage ${stage.stage}, ${label.toLowerCase()}: ${formatValue(value)}`;
      const attributes = { class: level > 0.7 ? "cell strong" : "cell", title };
      const cell = createElement("span", attributes, hasText || value == null ? formatValue(value) : "");
      cell.style.setProperty("--hue", `var(--${hue})`);
      cell.style.setProperty("--level", formatPercent(level));
      return cell;
    };
    cells.push(...createCells(label, `0 to ${formatValue(limit)}${unit}`, createCell));
  }
  heatMap.style.setProperty("--stages", status.stages.length);
  updateElement(heatMap, ...cells);
  if (centeredStage !== currentStage) {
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

function drawChart(svg, series, listXTicks, { isFromZero }) {
  const points = series.flatMap((item) => item.points);
  const { width, height } = svg.getBoundingClientRect();
  if (!points.length) {
    updateElement(svg, createShape("text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, "No data yet"));
    return;
  }
  const [xs, ys] = [0, 1].map((axis) => points.map((point) => point[axis]));
  const [xLow, xHigh] = [Math.min(...xs), Math.max(...xs, Math.min(...xs) + 1)];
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
  for (const [x, label] of listXTicks(xLow, xHigh, Math.max(3, width / 130))) {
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
  const goodput = createSeries("training", training, "time", "microbatches_per_second");
  drawChart(getElement("goodput"), [goodput], listTimeTicks, { isFromZero: true });
}

function drawStage(stage) {
  const details =
    `${stage.state} · replicas ${stage.replicas.length} · term ${stage.term} · step ${formatNumber(stage.step)} · ` +
    `saved ${formatNumber(stage.saved_step)} · staleness ${formatNumber(stage.staleness_steps)}` +
    (stage.metrics.trust == null ? "" : ` · trust ${formatNumber(stage.metrics.trust, 2)}`);
  updateElement(getElement("stage-title"), `Stage ${stage.stage} `, createElement("span", { class: "muted" }, details));
  const createReplicaRow = (replica, state, role, figures) =>
    createRow("td", [replica.address, state, role, replica.host, replica.pid ?? "–", ...figures], { "data-state": state });
  const noFigures = Array(7).fill("–");
  const listFigures = (replica) => [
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
    createRow("th", ["Address", "State", "Role", "Host", "PID", "Pass", "Busy", "Pause", "Memory", "Buffer", "Inbox", "Outbox"]),
    ...stage.missing_replicas.map((replica) => createReplicaRow(replica, "missing", "–", noFigures)),
    ...replicas.map((replica) => {
      const figures = replica.state === "unknown" ? noFigures : listFigures(replica);
      return createReplicaRow(replica, replica.state, replica.is_leader ? "leader" : "follower", figures);
    }),
  );
}

function drawEvents({ events }) {
  const rows = events.toReversed().map((entry) => createRow("td", [formatTime(entry.time), entry.message]));
  updateElement(getElement("events"), ...(rows.length ? rows : [createRow("td", ["None yet", ""])]));
}

function drawCheckpoints({ checkpoints }) {
  const rows = (checkpoints ?? []).map(({ name, target, time, microbatch_count: count, byte_count: byteCount }) =>
    createRow("td", [target ? `${name} → ${target}` : name, formatTime(time), formatNumber(count), formatBytes(byteCount)]),
  );
  const header = rows.length ? ["Name", "Time", "Microbatches", "Size"] : [checkpoints ? "None yet" : "Needs --log-dir"];
  updateElement(getElement("checkpoints"), createRow("th", header), ...rows);
}

function drawPage() {
  getElement("error").hidden = !errorText;
  setText(getElement("error"), errorText ? `${errorText} The figures below are out of date.` : "");
  if (!snapshot) return;
  const currentStage = selectedStage ?? snapshot.status.bottleneck_stage ?? 0;
  drawHeader(snapshot);
  drawFigures(snapshot);
  drawReasons(snapshot);
  drawOverview(snapshot, currentStage);
  drawHeatMap(snapshot, currentStage);
  drawStage(snapshot.status.stages[currentStage]);
  drawCharts(snapshot);
  drawEvents(snapshot);
  drawCheckpoints(snapshot);
}

async function pollSnapshot() {
  try {
    snapshot = await (await fetch("snapshot.json", { signal: AbortSignal.timeout(10_000) })).json();
    errorText = snapshot.error;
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
window.addEventListener("resize", drawPage);
pollSnapshot();
