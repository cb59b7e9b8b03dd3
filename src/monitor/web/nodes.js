// The health of the nodes, and the room on their disks.
import {element, part, setChildren, setText} from './dom.js';
import {bytes, count, duration} from './format.js';

const mostLargeDots = 60;

/** @param {Overview['roles'][0]} role */
function roleRow({name, states}) {
  const dots = states.map((state, index) => {
    const dot = element('i', state);
    dot.title = `${name}-${index}: ${state}`;
    return dot;
  });
  const working = states.filter((state) => ['ready', 'leader', 'alarm'].includes(state)).length;
  return element(
      'div', '', element('span', '', name), element('span', 'quiet', `${working}/${states.length}`),
      element('div', dots.length > mostLargeDots ? 'dots many' : 'dots', ...dots));
}

/** @param {Overview} overview */
export function showNodes({roles, self_trigger: selfTrigger}) {
  part('self-trigger').hidden = !selfTrigger;
  setText('self-trigger', `Self-trigger: ${selfTrigger?.text}`);
  setChildren(part('nodes'), roles.map(roleRow));
}

/** @param {Disk} disk */
function diskRow({name, stored_bytes: stored, free_bytes: free, until_full_s: left}) {
  const used = element('i', '');
  let text = 'no answer';
  used.style.width = '0';
  if (stored !== null && free !== null) {
    used.style.width = `${100 * stored / (stored + free || 1)}%`;
    text = `${bytes(stored)} used · ${bytes(free)} free${left === null ? '' : ` · ${duration(left)}`}`;
  }
  return element(
      'div', '', element('span', '', name), element('div', 'bar', used), element('span', 'quiet', text));
}

/** @param {number|null} single */
function describeCopies(single) {
  if (single === null) {
    return 'copies not known';
  }
  return single === 0 ? 'two copies of everything' : `${count(single)} blobs have one copy`;
}

/** @param {Overview} overview */
export function showDisks({disks, single_copy_blobs: single}) {
  /** @param {Disk} disk */
  const room = ({stored_bytes: stored, free_bytes: free}) =>
      stored === null || free === null ? -1 : Math.round(100 * free / (stored + free || 1));
  // Few are in view, so those that need a look come first.
  setChildren(part('disks'), [...disks].sort((a, b) => room(a) - room(b)).map(diskRow));
  setText('copies', describeCopies(single));
}
