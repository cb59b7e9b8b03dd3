// One record as wire against time. The monitor reduces it to the plot's size, so zooming asks again.
import {getPicture, messageOf} from './api.js';
import {selectionBox, timeAxis, wireAxis} from './axes.js';
import {css} from './colours.js';
import {element, find, part, setText} from './dom.js';
import {count, nanosecondsBetween, offset, runsOf, utc} from './format.js';
import {gapReasons, Raster} from './raster.js';

/** @typedef {{x: number, y: number}} Point From 0 up to 1, across and down the picture. */

const leastDrag = 0.01;
const canvas = find('picture', HTMLCanvasElement);
const axes = find('axes', SVGSVGElement);
const moment = find('moment', HTMLInputElement);

let requests = 0;
/** As for searches, only the last request keeps its connection. */
let underWay = new AbortController();
/** @type {Raster|null} */
let shown = null;
/** @type {Point|null} */
let dragStart = null;

/** @param {SavedRecord} record */
function describeRecord({run, key, type, t, begin, end, modules, complete}) {
  const facts = [
    `key ${key}`,
    type && `type ${type}`,
    `t = ${t} (${utc(t, run)})`,
    `${offset(nanosecondsBetween(begin, end))} long`,
    `modules ${runsOf(modules)}`,
    complete ? 'complete' : 'incomplete',
  ];
  return facts.filter((fact) => fact !== '').join(' · ');
}

/** @param {Raster} raster */
export function gapItems(raster) {
  const {listed, unlisted} = raster.picture.missing;
  const items = listed.map(({links: [first, end], samples: [from, to], reason}) => {
    const swatch = element('i', 'swatch');
    swatch.style.background = css(gapReasons[reason].colour);
    const links = end - first === 1 ? `Link ${first}` : `Links ${first}–${end - 1}`;
    const what = `${count(to - from)} samples missing from ${offset(raster.timeOf(from))}`;
    return element('li', '', swatch, `${links}: ${what}, because ${gapReasons[reason].meaning} (${reason})`);
  });
  return unlisted > 0 ? [...items, element('li', 'quiet', `and ${count(unlisted)} more gaps`)] : items;
}

/** @param {Picture} picture */
function describeView({samples: [first, end], window_samples: all}) {
  if (all === 0) {
    return 'The window holds no sample.';
  }
  const extent = end - first < all ? `${count(end - first)} of ${count(all)}` : `All ${count(all)}`;
  return `${extent} samples of each wire. Drag to zoom in.`;
}

/** @param {Raster} raster */
function drawAxes(raster) {
  axes.replaceChildren(...(raster.picture.rows > 0 ? [...timeAxis(raster), ...wireAxis(raster)] : []));
}

/** @param {Raster} raster */
function draw(raster) {
  shown = raster;
  raster.paint(canvas);
  drawAxes(raster);
  part('record-gaps').replaceChildren(...gapItems(raster));
  part('later').hidden = raster.picture.samples[1] >= raster.picture.window_samples;
  moment.hidden = part('later').hidden && raster.picture.samples[0] === 0;
  setText('record-low', String(raster.low));
  setText('record-high', `${raster.high} counts`);
  setText('record-cursor', describeView(raster.picture));
}

/** @param {string} note */
function drawNothing(note) {
  shown = null;
  canvas.width = 0;
  axes.replaceChildren();
  part('record-gaps').replaceChildren();
  moment.hidden = part('later').hidden = true;
  setText('record-low', '');
  part('whole').hidden = true;
  setText('record-high', '');
  setText('record-cursor', note);
}

export function showNoRecord() {
  ++requests;
  drawNothing('');
  setText('record-title', 'Pick a record to draw it');
  setText('record-facts', '');
}

/**
 * Run and trigger numbers are used again after a fresh start of the cluster.
 * @param {SavedRecord} one
 * @param {SavedRecord} other
 */
function isSame(one, other) {
  return one.run === other.run && one.trigger === other.trigger && one.key === other.key && one.t === other.t;
}

/**
 * @param {SavedRecord} record
 * @param {View|null} view
 */
export async function showRecord(record, view = null) {
  const serial = ++requests;
  if (!shown || !isSame(shown.picture.record, record)) {
    drawNothing('Drawing…');
    setText('record-title', '');
    setText('record-facts', '');
  }
  const size = {rows: canvas.clientHeight || 1, columns: canvas.clientWidth || 1};
  underWay.abort();
  underWay = new AbortController();
  const answer = await getPicture(record, view, size, underWay.signal).catch(messageOf);
  if (serial !== requests) {
    return;
  }
  if (typeof answer === 'string') {
    drawNothing(`It cannot be drawn: ${answer}`);
  } else if (!isSame(answer.record, record)) {
    drawNothing('It cannot be drawn: another record has its number now. Search again.');
  } else {
    draw(new Raster(answer));
  }
  setText('record-title', `Run ${record.run}, trigger ${record.trigger}`);
  setText('record-facts', describeRecord(record));
  part('whole').hidden = !view || !shown;
}

/**
 * @param {PointerEvent} event
 * @returns {Point}
 */
function pointOf(event) {
  /** @param {number} fraction */
  const inside = (fraction) => Math.min(Math.max(fraction, 0), 1 - 1e-9);
  return {x: inside(event.offsetX / canvas.clientWidth), y: inside(event.offsetY / canvas.clientHeight)};
}

/**
 * A drag along one axis leaves the other whole.
 * @param {number} from
 * @param {number} to
 * @returns {Span}
 */
function dragged(from, to) {
  return Math.abs(to - from) < leastDrag ? [0, 1 - 1e-9] : [Math.min(from, to), Math.max(from, to)];
}

/**
 * @param {Raster} raster
 * @param {Point} point
 */
function describePoint(raster, {x, y}) {
  const {module, link, channel} = raster.locate(raster.wireAt(y));
  const cell = raster.cellAt(x, y);
  const gap = raster.gaps[cell];
  const value = gap ? `missing (${raster.picture.reasons[gap - 1]})` : `peak ${raster.peaks[cell]}`;
  const time = offset(raster.timeOf(raster.sampleAt(x)));
  return `Module ${module}, link ${link}, channel ${channel} · ${time} from t · ${value}`;
}

canvas.addEventListener('pointerdown', (event) => {
  dragStart = pointOf(event);
  canvas.setPointerCapture(event.pointerId);
  find('follow', HTMLInputElement).checked = false;
});

canvas.addEventListener('pointermove', (event) => {
  if (!shown || shown.picture.rows === 0) {
    return;
  }
  const point = pointOf(event);
  setText('record-cursor', describePoint(shown, point));
  if (dragStart) {
    drawAxes(shown);
    axes.append(selectionBox(dragged(dragStart.x, point.x), dragged(dragStart.y, point.y)));
  }
});

canvas.addEventListener('pointerup', (event) => {
  const [start, end] = [dragStart, pointOf(event)];
  dragStart = null;
  if (!shown || !start) {
    return;
  }
  drawAxes(shown);
  if (Math.max(Math.abs(end.x - start.x), Math.abs(end.y - start.y)) >= leastDrag) {
    const [left, right] = dragged(start.x, end.x);
    const [top, bottom] = dragged(start.y, end.y);
    showRecord(shown.picture.record, {
      wires: [shown.wireAt(top), shown.wireAt(bottom) + 1],
      samples: [shown.sampleAt(left), shown.sampleAt(right) + 1],
    });
  }
});

canvas.addEventListener('pointerleave', () => shown && setText('record-cursor', describeView(shown.picture)));
part('whole').addEventListener('click', () => shown && showRecord(shown.picture.record));
moment.addEventListener('change', () => {
  if (shown && Number.isFinite(moment.valueAsNumber)) {
    const {record, wires, samples: [first, end], window_samples: all, sample_period_ns: period} =
        shown.picture;
    const wanted = Math.round((moment.valueAsNumber * 1e9 - shown.timeOf(0)) / period);
    const from = Math.max(0, Math.min(wanted, all - (end - first)));
    find('follow', HTMLInputElement).checked = false;
    showRecord(record, {wires, samples: [from, from + end - first]});
  }
});
part('later').addEventListener('click', () => {
  if (shown) {
    const {record, wires, samples: [first, end]} = shown.picture;
    showRecord(record, {wires, samples: [end, 2 * end - first]});
  }
});
