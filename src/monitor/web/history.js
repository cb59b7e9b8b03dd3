// Past alarms, changes of leader and commands, the newest first.
import {getHistory, messageOf} from './api.js';
import {element, part, setChildren, setText} from './dom.js';
import {count, duration, utcSecond} from './format.js';

let most = 100;
let all = 0;
let shownChanges = -1;
let isLoading = false;

/** @param {HistoryEntry} entry */
function rowOf({kind, severity, text, raised, cleared, length_s: length, times}) {
  const lasted = length === null ? element('td', severity, 'not over') :
                                   element('td', '', length > 0 ? duration(length) : '');
  const until = cleared === null ? 'so far' : `until ${utcSecond(cleared)}`;
  return element(
      'tr', '', element('td', 'time', utcSecond(raised)), lasted, element('td', severity || 'leader', kind),
      element('td', 'prose', times > 1 ? `${count(times)} times ${until}: ${text}` : text));
}

/** @param {number} changes */
async function load(changes) {
  isLoading = true;
  try {
    const history = await getHistory(most);
    setChildren(part('history'), history.entries.map(rowOf));
    all = history.all;
    shownChanges = changes;
    part('more-history').hidden = all <= most;
    setText('history-state', all > most ? `the newest ${count(most)} of ${count(all)}` : '');
  } catch (error) {
    setText('history-state', `Out of date: ${messageOf(error)}`);
  }
  isLoading = false;
}

/** @param {Overview} overview */
export function followHistory({logbook_changes: changes}) {
  if (changes !== shownChanges && !isLoading) {
    load(changes);
  }
}

part('more-history').addEventListener('click', () => {
  most = Math.min(3 * most, all);
  load(shownChanges);
});
