// The history of the rates, and the histogram of waits.
import {find, shape} from './dom.js';
import {duration, percent, rate, roundUp} from './format.js';

const margin = {
  left: 56,
  right: 18,
  top: 8,
  bottom: 20
};
const shortestWait = 250e-6;
const slowWait = 0.263;

/** A chart's drawing area, in which x and y both run from 0 to 1. */
class Frame {
  /**
   * Clears the chart and draws its vertical scale.
   * @param {string} id
   * @param {(y: number) => string} label
   */
  constructor(id, label) {
    this.svg = find(id, SVGSVGElement);
    this.width = Math.max(0, this.svg.clientWidth - margin.left - margin.right);
    this.height = Math.max(0, this.svg.clientHeight - margin.top - margin.bottom);
    this.svg.replaceChildren();
    for (const y of [0, 0.5, 1]) {
      this.svg.append(
          shape('line', {class: 'grid', x1: this.x(0), x2: this.x(1), y1: this.y(y), y2: this.y(y)}),
          shape('text', {'x': this.x(0) - 8, 'y': this.y(y) + 4, 'text-anchor': 'end'}, label(y)));
    }
  }

  /** @param {number} x */
  x(x) {
    return margin.left + x * this.width;
  }

  /** @param {number} y */
  y(y) {
    return margin.top + (1 - y) * this.height;
  }

  /**
   * @param {number} x
   * @param {string} text
   */
  tick(x, text) {
    this.svg.append(shape('text', {'x': this.x(x), 'y': this.y(0) + 16, 'text-anchor': 'middle'}, text));
  }

  /**
   * @param {Span} across
   * @param {number} top
   * @param {string} tone
   */
  bar([from, to], top, tone) {
    const size = {width: (to - from) * this.width, height: top * this.height};
    this.svg.append(shape('rect', {class: tone, x: this.x(from), y: this.y(top), ...size}));
  }

  /**
   * @param {number[][]} points
   * @param {string} tone
   */
  line(points, tone) {
    this.svg.append(
        shape('polyline', {class: tone, points: points.map(([x, y]) => [this.x(x), this.y(y)]).join(' ')}));
  }
}

/** @param {Overview['history']} history */
function showRates(history) {
  const oldest = history.length > 0 ? history[0].age_s : 0;
  const span = [60, 120].find((seconds) => seconds >= oldest) || 300;
  const points = history.filter((point) => point.age_s <= span);
  const top =
      roundUp(Math.max(2, ...points.flatMap((p) => [p.accepted_hz, p.saved_hz, p.refused_hz].map(Number))));
  const xs = points.map((point) => 1 - point.age_s / span);

  const frame = new Frame('rates', (y) => rate(y * top));
  const ticks = span === 300 ? 5 : 4;
  for (let tick = 0; tick <= ticks; ++tick) {
    frame.tick(1 - tick / ticks, tick === 0 ? 'now' : `−${duration(span * tick / ticks)}`);
  }
  points.forEach((point, i) => {
    if (i > 0 && point.dead_ratio) {
      frame.bar([xs[i - 1], xs[i]], point.dead_ratio, 'dead');
    }
  });
  for (const name of /** @type {const} */ (['refused', 'accepted', 'saved'])) {
    /** @type {number[][][]} The line is broken where the rate is not known. */
    const pieces = [[]];
    points.forEach((point, i) => {
      const value = point[`${name}_hz`];
      if (value === null) {
        pieces.unshift([]);
      } else {
        pieces[0].push([xs[i], value / top]);
      }
    });
    pieces.filter((piece) => piece.length > 0).forEach((piece) => frame.line(piece, name));
  }
}

/**
 * Shows the buckets from 0.25 ms to 4 s, with the rest added to those at the ends.
 * @param {Recent['waits']} waits
 */
function showWaits(waits) {
  const bars = Array(15).fill(0);
  const total = waits.reduce((sum, bucket) => sum + bucket.count, 0) || 1;
  /** @param {number} seconds */
  const placeOf = (seconds) => Math.log2(seconds / shortestWait);
  for (const bucket of waits) {
    bars[Math.min(Math.max(Math.floor(placeOf(bucket.limit_s)), 0), bars.length - 1)] += bucket.count / total;
  }
  const top = Math.min(1, roundUp(Math.max(0.1, ...bars)));
  const frame = new Frame('waits', (y) => percent(y * top));
  bars.forEach((share, i) => {
    const tone = i > placeOf(slowWait) ? 'warning' : 'saved';
    frame.bar([(i + 0.06) / bars.length, (i + 0.94) / bars.length], share / top, tone);
  });
  for (const seconds of [0.001, 0.01, 0.1, 1]) {
    frame.tick((placeOf(seconds) + 1) / bars.length, duration(seconds));
  }
}

/** @param {Overview} overview */
export function showCharts({history, recent}) {
  showRates(history);
  showWaits(recent.waits);
}
