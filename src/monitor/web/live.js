// The newest samples of a module or a link, straight from the buffers. Nothing is asked while it is off.
import {getPeek, messageOf} from './api.js';
import {timeAxis, wireAxis} from './axes.js';
import {showChannels} from './channels.js';
import {gapItems} from './display.js';
import {find, part, setText, shape} from './dom.js';
import {count, utc} from './format.js';
import {Raster} from './raster.js';

const refreshMs = 500;
const mostTraces = 10;
const canvas = find('live-picture', HTMLCanvasElement);
const axes = find('live-axes', SVGSVGElement);
const traces = find('live-traces', SVGSVGElement);
const traceAxes = find('live-trace-axes', SVGSVGElement);
const kind = find('live-kind', HTMLSelectElement);
const number = find('live-number', HTMLInputElement);
const length = find('live-length', HTMLSelectElement);

let isOn = false;
let hasFinders = false;
let underWay = new AbortController();

/**
 * One row of the picture as a line, in a band of height 1. It breaks at gaps.
 * @param {Raster} raster
 * @param {number} row
 * @param {number} band
 */
function trace(raster, row, band) {
  const {columns} = raster.picture;
  let path = '';
  for (let column = 0, pen = 'M'; column < columns; ++column) {
    const cell = row * columns + column;
    const level = Math.max(-0.1, (raster.peaks[cell] - raster.low) / (raster.high - raster.low));
    path += raster.gaps[cell] ? '' : `${pen}${(column + 0.5) / columns} ${band + 0.9 - 0.85 * level}`;
    pen = raster.gaps[cell] ? 'M' : 'L';
  }
  return shape('path', {d: path});
}

/**
 * The rows are dealt into bands, and each shows its row with the highest value, so that no pulse is missed.
 * @param {Raster} raster
 */
function drawTraces(raster) {
  const {rows, columns} = raster.picture;
  const bands = Math.min(rows, mostTraces);
  const chosen = Array.from({length: bands}, (_, band) => {
    const [first, end] = [band, band + 1].map((edge) => Math.floor(edge * rows / bands));
    const cells = raster.peaks.subarray(first * columns, end * columns);
    const highest = cells.reduce((best, value, cell) => value > cells[best] ? cell : best, 0);
    return first + Math.floor(highest / columns);
  });
  const labels = chosen.map((row, band) => {
    const {link, channel} = raster.locate(raster.wireAt((row + 0.5) / rows));
    const place = {'x': -8, 'y': `${100 * (band + 0.7) / bands}%`, 'text-anchor': 'end'};
    return shape('text', place, raster.picture.channels > 1 ? `link ${link} / ${channel}` : `link ${link}`);
  });
  traces.setAttribute('viewBox', `0 0 1 ${bands}`);
  traces.replaceChildren(...chosen.map((row, band) => trace(raster, row, band)));
  traceAxes.replaceChildren(...timeAxis(raster), ...labels);
}

/** @param {Raster} raster */
function draw(raster) {
  const {record, window_samples: samples} = raster.picture;
  raster.paint(canvas);
  axes.replaceChildren(...timeAxis(raster), ...wireAxis(raster));
  drawTraces(raster);
  part('live-gaps').replaceChildren(...gapItems(raster));
  setText('live-low', String(raster.low));
  setText('live-high', `${raster.high} counts`);
  const state = record.complete ? 'complete' : 'incomplete';
  setText('live-state', `${count(samples)} samples of each wire from t = ${utc(record.t)} · ${state}`);
}

/** @param {string} note */
function drawNothing(note) {
  canvas.width = 0;
  [axes, traces, traceAxes, part('live-gaps')].forEach((each) => each.replaceChildren());
  setText('live-low', '');
  setText('live-state', note);
}

/**
 * @param {Record<string, string>} region
 * @param {AbortSignal} signal
 */
async function showSamples(region, signal) {
  const size = {length: length.value, rows: 800, columns: canvas.clientWidth || 1};
  const answer = await getPeek({...region, ...size}, signal).catch(messageOf);
  if (!signal.aborted) {
    typeof answer === 'string' ? drawNothing(`No samples: ${answer}`) : draw(new Raster(answer));
  }
}

/**
 * @param {typeof showSamples} show
 * @param {number} pauseMs
 * @param {AbortSignal} signal
 */
async function keepLooking(show, pauseMs, signal) {
  while (!signal.aborted) {
    if (!document.hidden) {
      await show({[kind.value]: number.value}, signal);
    }
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}

/** @type {typeof showSamples} */
async function showChannelsIfAny(region, signal) {
  part('channels').hidden = !hasFinders;
  if (hasFinders) {
    await showChannels(region, signal);
  }
}

/** @param {Overview} overview */
export function followFinders({roles}) {
  hasFinders = roles.some(({name}) => name === 'finder');
}

/** @param {boolean} on */
function watch(on) {
  isOn = on;
  underWay.abort();
  underWay = new AbortController();
  setText('live-switch', on ? 'Freeze' : 'Watch');
  if (on) {
    part('live-view').hidden = false;
    keepLooking(showSamples, refreshMs, underWay.signal);
    keepLooking(showChannelsIfAny, 2 * refreshMs, underWay.signal);
  }
}

part('live-switch').addEventListener('click', () => watch(!isOn));
[kind, number, length].forEach((field) => field.addEventListener('change', () => watch(true)));
