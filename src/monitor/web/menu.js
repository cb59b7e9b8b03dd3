// What became of each trigger type's decisions.
import {element, part, setChildren} from './dom.js';
import {bytes, count} from './format.js';

/** @param {TypeCounts} counts */
function rowOf({type, accepted, refused, prescaled, prescale, kept_bytes: kept}) {
  const name =
      type ? element('td', '', type) : element('td', 'quiet', type === null ? 'all others' : 'no type');
  const texts = [
    ...[accepted, refused, prescaled].map(count), prescale > 1 ? `one in ${count(prescale)}` : 'all',
    kept === null ? '' : bytes(kept)
  ];
  return element('tr', '', name, ...texts.map((text) => element('td', '', text)));
}

/** @param {Overview} overview */
export function showMenu({types}) {
  part('menu-card').hidden = types.length === 0;
  setChildren(part('menu'), types.map(rowOf));
}
