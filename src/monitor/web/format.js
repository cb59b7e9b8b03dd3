// Numbers and times as people read them. Detector times are only ever handled as strings and BigInts.

/** @typedef {Array<[number, string]>} Units Ascending. */

const threeDigits = new Intl.NumberFormat('en', {maximumSignificantDigits: 3});
const exact = new Intl.NumberFormat('en', {maximumFractionDigits: 9});
const whole = new Intl.NumberFormat('en', {maximumFractionDigits: 0});

/**
 * @param {number} value
 * @param {Units} units
 * @param {Intl.NumberFormat} digits
 */
function scaled(value, units, digits = threeDigits) {
  const [size, name] = units.filter(([least]) => Math.abs(value) >= 0.9995 * least).pop() || units[0];
  return `${digits.format(value / size)} ${name}`;
}

/** @param {number} value */
export function count(value) {
  return whole.format(value);
}

/** @param {number} value */
export function rate(value) {
  return scaled(value, [[1, 'Hz'], [1e3, 'kHz'], [1e6, 'MHz']]);
}

/** @param {number} value */
export function bytes(value) {
  return scaled(value, [[1, 'B'], [1e3, 'kB'], [1e6, 'MB'], [1e9, 'GB'], [1e12, 'TB'], [1e15, 'PB']]);
}

/** @param {number} ratio */
export function percent(ratio) {
  return `${threeDigits.format(100 * ratio)}%`;
}

/** @param {number} seconds */
export function duration(seconds) {
  /** @type {Units} */
  const units = [[1e-9, 'ns'], [1e-6, 'µs'], [1e-3, 'ms'], [1, 's'], [60, 'min'], [3600, 'h'], [86400, 'd']];
  return seconds === 0 ? '0 s' : scaled(seconds, units);
}

/**
 * A short stretch of detector time, with all its digits.
 * @param {number} nanoseconds
 */
export function offset(nanoseconds) {
  /** @type {Units} */
  const units = [[1, 'ns'], [1e3, 'µs'], [1e6, 'ms'], [1e9, 's']];
  return nanoseconds === 0 ? '0' : scaled(nanoseconds, units, exact);
}

let clockOffset = 0;
/** @type {Run['clock_offsets']} */
let offsetsOfRuns = [];

/** @param {Overview} overview It tells how far detector time is ahead of dates. */
export function followClockOffset(overview) {
  clockOffset = overview.clock_offset_ns;
  offsetsOfRuns = overview.run ? overview.run.clock_offsets : offsetsOfRuns;
}

/**
 * As in RFC 3339, to the nanosecond.
 * @param {DetectorTime} time
 * @param {number} [run] Whose time it is, if any run's.
 */
export function utc(time, run) {
  const own = run ? offsetsOfRuns.filter((each, i) => i === 0 || each.first_run <= run).pop() : undefined;
  const since1970 = BigInt(time) - BigInt(own ? own.ns : clockOffset);
  const second = new Date(Number(since1970 / 1000000n)).toISOString().slice(0, 19);
  return `${second}.${String(since1970).padStart(9, '0').slice(-9)}Z`;
}

/**
 * @param {DetectorTime} time
 * @param {number} [run]
 */
export function utcSecond(time, run) {
  return `${utc(time, run).slice(0, 19)}Z`;
}

/**
 * @param {DetectorTime} from
 * @param {DetectorTime} to Within days of `from`, so that the difference fits a number.
 */
export function nanosecondsBetween(from, to) {
  return Number(BigInt(to) - BigInt(from));
}

/**
 * Such as "3–5, 9".
 * @param {number[]} ascending
 */
export function runsOf(ascending) {
  const firsts = ascending.filter((number, i) => ascending[i - 1] !== number - 1);
  const lasts = ascending.filter((number, i) => ascending[i + 1] !== number + 1);
  return firsts.map((first, i) => first === lasts[i] ? first : `${first}–${lasts[i]}`).join(', ');
}

/**
 * The smallest of 1, 2, 5, 10, 20, ... (or their tenths) that is at least `value`.
 * @param {number} value
 */
export function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 5].find((factor) => factor * power >= value) || 10);
}
