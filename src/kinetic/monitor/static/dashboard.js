// Polls snapshot.json and redraws the page. Data enters the document only as text nodes and attribute values.

const POLL_MILLISECONDS = 1000;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const CELL_TEXT_WIDTH_MIN = 42;
const STATE_SYMBOLS = { running: "", complete: "", starting: "…", paused: "‖", stopped: "‖" };

let snapshot = null;
let selectedStage = null;

const getElement = (id) => document.getElementById(id);
const formatNumber = (value, digits = 0) =>
  value == null ? "–" : value.toLocaleString("en-US", { minimumFractionDigits: digits, maximumFractionDigits: digits });
const formatPercent = (fraction) => `${formatNumber(100 * fraction)}%`;
const formatCompact = (value) => value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 4 });
const formatTime = (seconds) => new Date(1000 * seconds).toLocaleTimeString("en-GB");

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
const createRow = (tag, values) => createElement("tr", {}, ...values.map((value) => createElement(tag, {}, value)));

function drawHeader({ name, status }) {
  document.title = `${name} · Kinetic`;
  getElement("name").textContent = name;
  getElement("state").textContent = getElement("state").dataset.state = status.state;
  getElement("shape").textContent =
    `${status.stages.length} stages × ${status.replica_count} · rule ${status.rule} · ` +
    `K = ${formatNumber(status.max_staleness_steps)} steps · buffer ${formatBytes(status.buffer_bytes_max)}`;
}

function drawFigures({ status, held_out: heldOut }) {
  const { loss, ...others } = heldOut.at(-1)?.metrics ?? {};
  const otherMetrics = Object.entries(others).map(([name, value]) => `${name} ${formatNumber(value, 3)}`);
  const figures = [
    [
      "Saved at every stage",
      `${formatNumber(Math.floor((1000 * status.saved_microbatches) / status.total_microbatches) / 10, 1)}%`,
      `${formatNumber(status.saved_microbatches)} of ${formatNumber(status.total_microbatches)}`,
    ],
    ["Goodput", formatNumber(status.microbatches_per_second), "microbatches a second"],
    ["Training loss", formatNumber(status.loss, 3), "moving average"],
    ["Held-out loss", formatNumber(loss, 3), otherMetrics.join(", ")],
    ["Round trip p50", `${formatNumber(status.round_trip_p50_ms)} ms`, `p99 ${formatNumber(status.round_trip_p99_ms)} ms`],
    ["Bottleneck", status.bottleneck_stage == null ? "–" : `Stage ${status.bottleneck_stage}`, status.bottleneck_reason ?? ""],
  ];
  getElement("figures").replaceChildren(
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
  const items = status.reason ? [[status.state, status.reason], ...reasons] : reasons;
  getElement("reasons").replaceChildren(
    ...items.map(([state, text]) => createElement("li", { "data-state": state }, text)),
  );
}

function listHeatMapRows(status) {
  const rateLimit = Math.max(1, ...status.stages.map((stage) => stage.microbatches_per_second ?? 0));
  const queueLimit = Math.max(32, ...status.stages.map((stage) => stage.waiting_batches));
  const readPredictor = (read) => (stage) =>
    status.rule === "synthetic" && stage.stage < status.stages.length - 1 ? read(stage) : null;
  return [
    ["Rate", "blue", (stage) => stage.microbatches_per_second, rateLimit, formatNumber, "/s"],
    ["Queue", "purple", (stage) => stage.waiting_batches, queueLimit, formatNumber, " batches"],
    ["Buffer fill", "orange", (stage) => stage.buffer_bytes / status.buffer_bytes_max, 1, formatPercent, ""],
    ["Staleness", "red", readPredictor((stage) => stage.staleness_steps), status.max_staleness_steps, formatNumber, " (K)"],
    ["Agreement", "green", readPredictor((stage) => stage.metrics.agreement), 1, (value) => formatNumber(value, 2), ""],
  ];
}

function drawHeatMap({ status }, currentStage) {
  const heatMap = getElement("heat-map");
  const hasText = (heatMap.clientWidth - 220) / status.stages.length >= CELL_TEXT_WIDTH_MIN;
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
        { class: "cell", "data-state": stage.state, title: `Stage ${stage.stage}: ${stage.reason ?? stage.state}` },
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
  const focusedStage = document.activeElement.dataset.stage;
  heatMap.style.setProperty("--stages", status.stages.length);
  heatMap.replaceChildren(...cells);
  if (focusedStage) heatMap.querySelector(`button[data-stage="${focusedStage}"]`).focus({ preventScroll: true });
}

function listTicks(low, high, count) {
  const rough = (high - low) / count;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((candidate) => candidate >= rough);
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, index) => (first + index) * step);
}

function drawChart(svg, series, formatX, { isFromZero }) {
  const points = series.flatMap((item) => item.points);
  const { width, height } = svg.getBoundingClientRect();
  if (!points.length) {
    svg.replaceChildren(createShape("text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, "No data yet"));
    return;
  }
  const [xs, ys] = [0, 1].map((axis) => points.map((point) => point[axis]));
  const [xLow, xHigh] = [Math.min(...xs), Math.max(...xs, Math.min(...xs) + 1)];
  const margin = 0.06 * (Math.max(...ys) - Math.min(...ys) || 1);
  const [yLow, yHigh] = [isFromZero ? 0 : Math.min(...ys) - margin, Math.max(...ys) + margin];
  const [left, right, top, bottom] = [40, width - 24, 6, height - 20];
  const scaleX = (x) => left + ((x - xLow) / (xHigh - xLow)) * (right - left);
  const scaleY = (y) => bottom - ((y - yLow) / (yHigh - yLow)) * (bottom - top);
  const shapes = [];
  for (const y of listTicks(yLow, yHigh, 6)) {
    shapes.push(createShape("line", { x1: left, x2: right, y1: scaleY(y), y2: scaleY(y) }));
    shapes.push(createShape("text", { x: left - 6, y: scaleY(y) + 4, "text-anchor": "end" }, formatCompact(y)));
  }
  for (const x of listTicks(xLow, xHigh, Math.max(2, width / 90))) {
    shapes.push(createShape("text", { x: scaleX(x), y: height - 4, "text-anchor": "middle" }, formatX(x)));
  }
  for (const item of series) {
    const scaled = item.points.map(([x, y]) => [scaleX(x), scaleY(y)]);
    const markers = item.name === "held-out" && scaled.length <= 60 ? scaled : scaled.slice(-1);
    shapes.push(createShape("polyline", { class: item.name, points: scaled.join(" ") }));
    shapes.push(...markers.map(([cx, cy]) => createShape("circle", { class: item.name, cx, cy, r: 3 })));
  }
  svg.replaceChildren(...shapes);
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
  drawChart(getElement("loss"), losses, formatCompact, { isFromZero: false });
  const goodput = createSeries("training", training, "time", "microbatches_per_second");
  goodput.points = goodput.points.map(([seconds, rate]) => [seconds / 60, rate]); // for ticks at whole minutes
  drawChart(getElement("goodput"), [goodput], (minutes) => formatTime(Math.round(60 * minutes)), { isFromZero: true });
}

function drawStage(stage) {
  const details =
    `${stage.state} · term ${stage.term} · step ${formatNumber(stage.step)} · ` +
    `saved ${formatNumber(stage.saved_step)} · staleness ${formatNumber(stage.staleness_steps)}`;
  getElement("stage-title").replaceChildren(`Stage ${stage.stage} `, createElement("span", { class: "muted" }, details));
  getElement("replicas").replaceChildren(
    createRow("th", ["Address", "Role", "PID", "Pause", "CPU", "Memory", "Buffer", "Inbox", "Outbox"]),
    ...stage.replicas.map((replica) =>
      createRow("td", [
        replica.address,
        replica.is_leader ? "leader" : "follower",
        replica.pid ?? "–",
        replica.pause ?? "–",
        formatPercent(replica.utilization),
        formatBytes(replica.rss_bytes),
        formatBytes(replica.buffer_bytes),
        formatNumber(replica.inbox_batches),
        formatNumber(replica.outbox_batches),
      ]),
    ),
  );
}

function drawEvents({ events }) {
  const rows = events.toReversed().map((entry) => createRow("td", [formatTime(entry.time), entry.message]));
  getElement("events").replaceChildren(...(rows.length ? rows : [createRow("td", ["None yet", ""])]));
}

function drawPage() {
  if (!snapshot) return;
  const currentStage = selectedStage ?? snapshot.status.bottleneck_stage ?? 0;
  drawHeader(snapshot);
  drawFigures(snapshot);
  drawReasons(snapshot);
  drawHeatMap(snapshot, currentStage);
  drawCharts(snapshot);
  drawStage(snapshot.status.stages[currentStage]);
  drawEvents(snapshot);
}

async function pollSnapshot() {
  let error;
  try {
    snapshot = await (await fetch("snapshot.json", { signal: AbortSignal.timeout(10_000) })).json();
    error = snapshot.error;
  } catch {
    error = "The dashboard server does not answer.";
  }
  setTimeout(pollSnapshot, POLL_MILLISECONDS);
  getElement("error").hidden = !error;
  getElement("error").textContent = error ? `${error} The figures below are out of date.` : "";
  drawPage();
}

function selectStage(event) {
  if (event.target.dataset.stage === undefined) return;
  selectedStage = Number(event.target.dataset.stage);
  drawPage();
}

// A redraw between press and release would swallow a pointer's click; the click event serves the keyboard.
getElement("heat-map").addEventListener("pointerdown", selectStage);
getElement("heat-map").addEventListener("click", selectStage);
window.addEventListener("resize", drawPage);
pollSnapshot();
