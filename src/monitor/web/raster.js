// A picture's cells: their colours, and what each stands for.
import {rampColour} from './colours.js';
import {nanosecondsBetween} from './format.js';

/** The scale spans at least this many counts, so that plain noise stays dark. */
const leastRange = 120;

/** @type {Record<string, {colour: number[], meaning: string}>} */
export const gapReasons = {
  link_gap: {colour: [245, 184, 74], meaning: 'the link skipped them, or had not started'},
  overwritten:
      {colour: [255, 107, 114], meaning: 'they were older than the buffer, or went with their rings'},
  not_arrived: {colour: [255, 140, 200], meaning: 'the link had stalled'},
  readout_unreachable: {colour: [197, 140, 255], meaning: 'the readout node did not answer'},
  excluded: {colour: [147, 162, 184], meaning: 'an operator had excluded the link'},
  lost: {colour: [255, 255, 255], meaning: 'no storage node has a copy any more'},
};

/** @param {string} base64 */
function decode(base64) {
  return Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
}

export class Raster {
  /** @param {Picture} picture */
  constructor(picture) {
    this.picture = picture;
    this.peaks = new Uint16Array(decode(picture.peaks).buffer);
    this.gaps = decode(picture.gaps);
    const values = this.peaks.filter((_, cell) => this.gaps[cell] === 0).sort();
    this.low = values[Math.floor(values.length / 50)] || 0;
    this.high = Math.max(this.low + leastRange, values[values.length - 1] || 0);
  }

  /**
   * Gaps are striped, so they cannot be taken for signal.
   * @param {HTMLCanvasElement} canvas
   */
  paint(canvas) {
    const {rows, columns, reasons} = this.picture;
    const [width, height] = [canvas.width, canvas.height] = [canvas.clientWidth, canvas.clientHeight];
    const context = canvas.getContext('2d');
    if (!context || width * height * rows * columns === 0) {
      return;
    }
    const ramp = Array.from({length: 256}, (_, level) => rampColour(level / 255));
    const image = context.createImageData(width, height);
    for (let y = 0; y < height; ++y) {
      for (let x = 0; x < width; ++x) {
        const cell = this.cellAt(x / width, y / height);
        const gap = this.gaps[cell];
        const level = Math.max(0, Math.floor(255 * (this.peaks[cell] - this.low) / (this.high - this.low)));
        const pixel = 4 * (y * width + x);
        image.data.set(gap ? gapReasons[reasons[gap - 1]].colour : ramp[level], pixel);
        image.data[pixel + 3] = gap && (x + y) % 8 < 5 ? 110 : 255;
      }
    }
    context.putImageData(image, 0, 0);
  }

  /**
   * Here and below, x and y run from 0 up to 1 across and down the picture.
   * @param {number} x
   * @param {number} y
   */
  cellAt(x, y) {
    const {rows, columns} = this.picture;
    return Math.floor(y * rows) * columns + Math.floor(x * columns);
  }

  /** @param {number} x */
  sampleAt(x) {
    const [first, end] = this.picture.samples;
    return first + Math.floor(x * (end - first));
  }

  /** @param {number} y */
  wireAt(y) {
    const [first, end] = this.picture.wires;
    return first + Math.floor(y * (end - first));
  }

  /**
   * In nanoseconds after the decision's time.
   * @param {number} sample
   */
  timeOf(sample) {
    const {record, first_sample_time: first, sample_period_ns: period} = this.picture;
    return nanosecondsBetween(record.t, first) + sample * period;
  }

  /** @param {number} wire */
  locate(wire) {
    const {record, channels, links_per_module: links} = this.picture;
    const place = Math.floor(wire / channels);
    const module = record.modules[Math.floor(place / links)];
    return {module, link: module * links + place % links, channel: wire % channels};
  }
}
