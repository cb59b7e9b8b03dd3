// The map of the modules. A module that is not live takes the colour of its state instead of its measure.
import {css, rampColour} from './colours.js';
import {element, find, part, setText} from './dom.js';
import {bytes, duration, percent, rate, roundUp} from './format.js';
import {searchOnly} from './search.js';

/**
 * @typedef {object} Measure
 * @property {(module: ModuleStatus) => number} of
 * @property {(value: number) => string} text
 * @property {(overview: Overview) => Span} [scale] From dark to bright. By default up to the highest value.
 */

/** @type {Record<string, Measure>} */
const measures = {
  triggers: {of: (module) => module.triggers_hz, text: rate},
  bytes: {of: (module) => module.bytes_per_s, text: (value) => `${bytes(value)}/s`},
  margin: {of: (module) => module.margin_s, text: duration, scale: (overview) => [overview.buffer_s, 0]},
  hold: {of: (module) => module.hold_used, text: percent, scale: () => [0, 1]},
};

const mostLargeCells = 250;
const map = part('modules');
const choice = find('module-measure', HTMLSelectElement);
/** @type {HTMLElement[]} */
const cells = [];
/** @type {Overview|null} */
let shown = null;
let pointedAt = -1;

function describe() {
  const module = shown && shown.modules[pointedAt];
  if (!shown || !module) {
    const isKnown = shown && shown.modules.length > 0;
    setText(
        'module-detail',
        isKnown ? 'Point at a module for its figures; click for its records.' :
                  'Not known without a leader.');
    return;
  }
  const facts = [
    module.state,
    ...(module.excluded_links > 0 ? [`${module.excluded_links} of ${shown.links_per_module} links excluded`] :
                                    []),
    rate(module.triggers_hz),
    measures.bytes.text(module.bytes_per_s),
    `buffer margin ${duration(module.margin_s)}`,
    `hold area ${percent(module.hold_used)} in use`,
  ];
  setText('module-detail', `Module ${pointedAt}: ${facts.join(' · ')}`);
}

/** @param {number} number */
function point(number) {
  pointedAt = number;
  describe();
}

function addCell() {
  const number = cells.length;
  const cell = element('button', '', String(number));
  cell.addEventListener('click', () => searchOnly('module', number));
  cell.addEventListener('pointerenter', () => point(number));
  cell.addEventListener('focus', () => point(number));
  cells.push(cell);
  map.append(cell);
}

/** @param {Overview} overview */
export function showModules(overview) {
  shown = overview;
  const {modules} = overview;
  const measure = measures[choice.value];
  const highest = modules.reduce((most, module) => Math.max(most, measure.of(module)), 1);
  const [low, high] = measure.scale ? measure.scale(overview) : [0, roundUp(highest)];
  while (cells.length < modules.length) {
    addCell();
  }
  map.classList.toggle('many', cells.length > mostLargeCells);
  cells.forEach((cell, number) => {
    const module = modules[number];
    const isLive = module && module.state === 'live';
    // The square root keeps one hot module from hiding the differences between the others.
    const level = isLive ? Math.sqrt(Math.max(0, (measure.of(module) - low) / (high - low))) : 0;
    cell.className = module ? module.state : '';
    cell.classList.toggle(
        'partly-excluded', Boolean(module) && module.excluded_links > 0 && module.state !== 'excluded');
    cell.style.background = isLive ? css(rampColour(0.08 + 0.92 * level)) : '';
    cell.style.color = level > 0.5 ? 'var(--page)' : '';
  });
  setText('module-low', measure.text(low));
  setText('module-high', measure.text(high));
  describe();
}

map.addEventListener('pointerleave', () => point(-1));
choice.addEventListener('change', () => shown && showModules(shown));
