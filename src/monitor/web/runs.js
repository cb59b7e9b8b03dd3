// The list of runs. It is read from the log when a run begins, ends or leaves the disks, and otherwise now
// and then.
import {getRuns, messageOf} from './api.js';
import {element, part, pickableRow, setChildren, setText} from './dom.js';
import {count, duration, nanosecondsBetween, utcSecond} from './format.js';
import {searchOnly} from './search.js';

const reloadMs = 60000;
const retryMs = 5000;

/** @type {Map<number, RunSummary>} */
const known = new Map();
let firstListed = Infinity;
let loadedFor = '';
let loadAt = 0;
let isLoading = false;

/** @param {RunSummary} summary */
function rowOf(
    {run, phase, started_at: start, stopped_at: stop, saved, incomplete, samples, comment, lacks}) {
  const cells = [
    element('td', '', String(run)),
    element('td', 'time', start ? utcSecond(start, run) : '?'),
    stop ? element('td', 'time', utcSecond(stop, run)) : element('td', phase || '', phase || '?'),
    element('td', '', start && stop ? duration(nanosecondsBetween(start, stop) / 1e9) : ''),
    element('td', '', saved === null ? '?' : count(saved)),
    element('td', incomplete ? 'warning' : '', incomplete === null ? '?' : count(incomplete)),
    element('td', '', samples),
    element('td', 'prose', comment, element('span', 'quiet', lacks && ` Not whole: ${lacks}`)),
  ];
  return pickableRow(cells, () => searchOnly('run', run));
}

function show() {
  setChildren(part('runs'), [...known.values()].sort((a, b) => b.run - a.run).map(rowOf));
  part('more-runs').hidden = known.size === 0 || firstListed <= 1;
}

/** @param {number} last */
async function load(last) {
  isLoading = true;
  try {
    const {runs, first} = await getRuns(last);
    runs.forEach((summary) => known.set(summary.run, summary));
    firstListed = Math.min(firstListed, first);
    loadAt = performance.now() + reloadMs;
    setText('runs-state', '');
    show();
  } catch (error) {
    loadAt = performance.now() + retryMs;
    setText('runs-state', `Out of date: ${messageOf(error)}`);
  }
  isLoading = false;
}

/** @param {Overview} overview */
export function followRuns({run}) {
  if (!run) {
    loadedFor = '';
    setText('runs-state', 'Out of date: the state of the latest run is not known');
    return;
  }
  // The cluster may have begun anew, or gone back to a backup.
  if (loadedFor === '' || known.has(run.number + 1)) {
    known.clear();
    firstListed = Infinity;
    setText('runs-state', '');
  }
  const state = `${run.number} ${run.phase} ${run.moves}`;
  if (run.number > 0 && !isLoading &&
      (state !== loadedFor || (performance.now() > loadAt && !document.hidden))) {
    loadedFor = state;
    load(run.number);
  }
  Object.assign(known.get(run.number) || {}, {saved: run.saved, incomplete: run.incomplete});
  show();
}

part('more-runs').addEventListener('click', () => load(firstListed - 1));
