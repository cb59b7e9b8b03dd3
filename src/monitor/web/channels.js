// Each channel's pedestal, noise and rate of hits, for the module or link of the live view.
import {getChannels, messageOf} from './api.js';
import {element, find, part, setText, shape} from './dom.js';
import {count, rate, roundUp} from './format.js';

const mostLinkLabels = 10;
const mostNamed = 12;

/**
 * @typedef {object} Plot
 * @property {'pedestal'|'noise'|'rate_hz'} field
 * @property {(value: number) => string} label
 * @property {(values: number[]) => number[]} ticks Evenly spaced on the plot, from bottom to top.
 * @property {(value: number) => number} level
 */

/** @param {number[]} values */
function highest(values) {
  return values.reduce((most, value) => Math.max(most, value), -Infinity);
}

/** @param {number[]} values */
function ticksAround(values) {
  const [low, high] = [-highest(values.map((value) => -value)), highest(values)];
  const step = roundUp(Math.max(high - low, 4) / 2);
  const first = Math.floor(low / step);
  return Array.from({length: Math.floor(high / step) - first + 2}, (_, tick) => (first + tick) * step);
}

/**
 * One wild channel must not flatten the others.
 * @param {number[]} values
 */
function decades(values) {
  return Array.from({length: 1 + Math.ceil(Math.log10(Math.max(highest(values), 10)))}, (_, n) => 10 ** n);
}

/** @param {number} value */
function logarithm(value) {
  return Math.log10(Math.max(value, 1));
}

/** @type {Plot[]} */
const plots = [
  {field: 'pedestal', label: count, ticks: ticksAround, level: (value) => value},
  {field: 'noise', label: (value) => value > 1 ? count(value) : '≤ 1', ticks: decades, level: logarithm},
  {field: 'rate_hz', label: (value) => value > 1 ? rate(value) : '≤ 1 Hz', ticks: decades, level: logarithm},
];

/** @param {Channel} channel */
function describe({link, channel, pedestal, noise, rate_hz: hz, condition}) {
  return `Link ${link}, channel ${channel}: pedestal ${pedestal.toFixed(1)}, noise ${noise.toFixed(1)}, ` +
      `${rate(hz)}, ${condition}`;
}

/**
 * @param {Plot} plot
 * @param {Channels} all
 */
function drawPlot({field, label, ticks, level}, {links: [first, end], channels_per_link: each, channels}) {
  const marks = ticks(channels.map((channel) => channel[field]));
  const [low, high] = [level(marks[0]), level(marks[marks.length - 1])];
  /** @param {number} value */
  const y = (value) => `${96 - 92 * (level(value) - low) / (high - low)}%`;
  /** @param {number} link It may have a fraction. */
  const x = (link) => `${100 * (link - first) / (end - first)}%`;
  const shapes = marks.flatMap(
      (mark) =>
          [shape('line', {class: 'grid', x1: 0, x2: '100%', y1: y(mark), y2: y(mark)}),
           shape('text', {'x': -8, 'y': y(mark), 'dy': 4, 'text-anchor': 'end'}, label(mark))]);
  for (let link = first; link < end; link += Math.ceil((end - first) / mostLinkLabels)) {
    const text = link === first ? `link ${link}` : String(link);
    shapes.push(
        shape('line', {class: 'grid', x1: x(link), x2: x(link), y1: 0, y2: '100%'}),
        shape('text', {'x': x(link + 0.5), 'y': '100%', 'dy': 16, 'text-anchor': 'middle'}, text));
  }
  const dots = channels.map((channel) => {
    const dot = shape('circle', {
      class: channel.condition,
      cx: x(channel.link + (channel.channel + 0.5) / each),
      cy: y(channel[field]),
      r: channel.condition === 'good' && channels.length > 100 ? 1.5 : 2.5,
    });
    dot.append(shape('title', {}, describe(channel)));
    return dot;
  });
  find(`channel-${field}`, SVGSVGElement).replaceChildren(...shapes, ...dots);
}

/** @param {Channels} all */
function troubles({channels}) {
  return ['screaming', 'stuck', 'masked'].flatMap((condition) => {
    const names =
        channels.filter((each) => each.condition === condition).map(({link,
                                                                      channel}) => `${link}:${channel}`);
    const more = names.length > mostNamed ? ` and ${count(names.length - mostNamed)} more` : '';
    const text = `${condition}: ${names.slice(0, mostNamed).join(', ')}${more}`;
    return names.length > 0 ? [element('li', condition, text)] : [];
  });
}

/** @param {Channels} all */
function summary({links: [first, end], channels_per_link: each, threshold, channels}) {
  const unsearched = (end - first) * each - channels.length;
  const lacking = unsearched > 0 ? ` · ${count(unsearched)} not searched` : '';
  return `${count(channels.length)} channels in the last second · threshold ${threshold} counts${lacking}`;
}

/**
 * @param {Record<string, string>} region
 * @param {AbortSignal} signal
 */
export async function showChannels(region, signal) {
  const answer = await getChannels(region, signal).catch(messageOf);
  if (signal.aborted) {
    return;
  }
  const all = typeof answer === 'string' ? null : answer;
  part('channel-view').hidden = !all || all.channels.length === 0;
  if (all && all.channels.length > 0) {
    plots.forEach((plot) => drawPlot(plot, all));
  }
  part('channel-troubles').replaceChildren(...(all ? troubles(all) : []));
  setText('channel-state', all ? summary(all) : `No figures of the channels: ${answer}`);
}
