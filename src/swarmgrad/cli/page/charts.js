// Line and bar charts over steps, drawn as SVG at the size of their box.

import { count, element } from "./text.js";

const MARGIN = { top: 20, right: 16, bottom: 22, left: 52 };

function shape(tag, attributes, text = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.textContent = text;
  return node;
}

// The smallest of 1, 2 or 5 times a power of ten that cuts `range` into at most `parts`.
function roundStride(range, parts) {
  const power = 10 ** Math.floor(Math.log10(range / parts));
  return power * [1, 2, 5, 10].find((factor) => factor * power * 1.000001 >= range / parts);
}

function multiples(stride, low, high) {
  const first = Math.ceil(low / stride - 1e-9);
  const length = Math.min(20, Math.floor(high / stride + 1e-9) - first + 1);
  return Array.from({ length }, (_, index) => (first + index) * stride);
}

// Draws the axes, and returns the scales from steps and values to pixels.
function frame(box, label, [first, last], [low, high], format) {
  const { clientWidth: width, clientHeight: height } = box;
  const stride = roundStride(high - low || Math.abs(high) || 1, Math.max(2, Math.floor(height / 42)));
  low = Math.floor(low / stride) * stride;
  high = Math.max(Math.ceil(high / stride) * stride, low + stride);
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const x = (step) => MARGIN.left + ((step - first) / (last - first || 1)) * (right - MARGIN.left);
  const y = (value) => bottom - ((value - low) / (high - low)) * (bottom - MARGIN.top);

  const svg = shape("svg", { width, height, role: "img", "aria-label": label });
  for (const value of multiples(stride, low, high)) {
    svg.append(shape("line", { class: "rule", x1: MARGIN.left, x2: right, y1: y(value), y2: y(value) }));
    svg.append(shape("text", { x: MARGIN.left - 8, y: y(value) + 4, "text-anchor": "end" }, format(value)));
  }
  const steps = Math.max(1, roundStride(last - first || 1, Math.max(2, Math.floor(width / 70))));
  for (const step of multiples(steps, first, last)) {
    svg.append(shape("text", { x: x(step), y: height - 4, "text-anchor": "middle" }, count(step)));
  }
  box.replaceChildren(svg);
  return { svg, x, y, right, bottom };
}

// Names the point nearest to the pointer, which the arrow keys also move, and keeps doing so after a redraw.
function readOut(box, { svg, x, right, bottom }, items) {
  const cursor = shape("line", { class: "cursor", y1: MARGIN.top, y2: bottom });
  const caption = shape("text", { class: "caption", x: right, y: 11, "text-anchor": "end" });
  const distance = ([step]) => Math.abs(x(step) - (box.pointerX ?? right));
  const nearest = () => items.reduce((best, item) => (distance(item) < distance(best) ? item : best));
  const show = () => {
    const [step, text] = nearest();
    cursor.setAttribute("x1", x(step));
    cursor.setAttribute("x2", x(step));
    caption.textContent = `step ${count(step)}: ${text}`;
    svg.append(cursor, caption);
  };
  box.onpointermove = (event) => {
    box.pointerX = event.clientX - box.getBoundingClientRect().left;
    show();
  };
  box.tabIndex = 0;
  box.onkeydown = ({ key }) => {
    const move = { ArrowLeft: -1, ArrowRight: 1 }[key];
    if (!move) return;
    box.pointerX = x((items[items.indexOf(nearest()) + ("pointerX" in box ? move : 0)] ?? nearest())[0]);
    show();
    svg.setAttribute("aria-description", caption.textContent);
  };
  box.onpointerleave = box.onblur = () => {
    delete box.pointerX;
    cursor.remove();
    caption.remove();
  };
  if ("pointerX" in box) show();
}

const blank = (box) => box.replaceChildren(element("p", "empty", "Nothing measured yet."));

// `points` are [step, value], and `flags` are [step, text].
export function lineChart(box, label, points, format, flags = []) {
  if (!points.length) return blank(box);
  const values = points.map(([, value]) => value);
  const [first, last] = [points[0][0], points.at(-1)[0]];
  const plot = frame(box, label, [first, last], [Math.min(...values), Math.max(...values)], format);
  const { svg, x, y, right, bottom } = plot;
  const path = points.map(([step, value]) => `${x(step).toFixed(1)},${y(value).toFixed(1)}`).join("L");
  svg.append(shape("path", { class: "area", d: `M${x(first)},${bottom}L${path}L${x(last)},${bottom}Z` }));
  let free = 0;
  for (const [step, text] of flags.filter(([step]) => first <= step && step <= last)) {
    svg.append(shape("line", { class: "flag", x1: x(step), x2: x(step), y1: MARGIN.top, y2: bottom }));
    if (free <= x(step) && x(step) + 100 < right) {
      svg.append(shape("text", { class: "flag", x: x(step) + 6, y: MARGIN.top + 15 }, text));
      free = x(step) + 100;
    }
  }
  svg.append(shape("path", { class: "line", d: `M${path}` }));
  svg.append(shape("circle", { class: "latest", cx: x(last), cy: y(values.at(-1)), r: 3.5 }));
  readOut(box, plot, points.map(([step, value]) => [step, format(value)]));
}

// Each of `steps` is a bar of its phases.
export function barChart(box, label, steps, format) {
  if (!steps.length) return blank(box);
  const last = steps.at(-1).step;
  steps = steps.filter(({ step }) => step <= last && step > last - box.clientWidth / 8);
  // One long pause would flatten every other bar, so it is cut off at the top.
  const sorted = steps.map(({ seconds }) => seconds).sort((a, b) => a - b);
  const tallest = Math.min(sorted.at(-1), 3 * sorted[sorted.length >> 1]);
  const first = Math.min(...steps.map(({ step }) => step));
  const plot = frame(box, label, [first - 0.5, Math.max(last, first + 19) + 0.5], [0, tallest], format);
  const { svg, x, y } = plot;
  const width = 0.78 * (x(1) - x(0));
  const level = (seconds) => Math.max(MARGIN.top, y(seconds));
  for (const { step, phases, paused, seconds: whole } of steps) {
    let below = 0;
    for (const [phase, seconds] of Object.entries(paused ? { paused: whole } : phases)) {
      const [top, base] = [level(below + seconds), level(below)];
      svg.append(shape("rect", { class: phase, x: x(step) - width / 2, width, y: top, height: base - top }));
      below += seconds;
    }
  }
  readOut(box, plot, steps.map(({ step, seconds, paused }) => [step, format(seconds) + (paused ? ", with a pause" : "")]));
}
