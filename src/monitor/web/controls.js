// The state of the run, and the buttons that change it.
import {controlRun, InDoubt, messageOf} from './api.js';
import {find, part, setText} from './dom.js';
import {count} from './format.js';

/** The phases in which each button works. */
const actions = {
  start: ['stopped', 'stopping'],
  pause: ['running'],
  resume: ['paused'],
  stop: ['running', 'paused'],
};

const resultShownMs = 15000;

/** @type {Run|null} */
let shownRun = null;
/** The command that awaits its answer. */
let underWay = '';
let resultTimer = 0;

function enableButtons() {
  for (const [action, phases] of Object.entries(actions)) {
    find(action, HTMLButtonElement).disabled =
        underWay !== '' || !shownRun || !phases.includes(shownRun.phase);
  }
}

function showProgress() {
  let text = underWay && `Asking the leader to ${underWay} the run…`;
  if (shownRun && shownRun.phase === 'stopping') {
    const unsaved = shownRun.accepted - shownRun.saved;
    const awaited = unsaved > 0 ? `Accepted triggers that are not saved yet: ${count(unsaved)}.` :
                                  'It waits for the links to report up to its end.';
    text = `Stopping run ${shownRun.number}… ${awaited}`;
  }
  setText('control-progress', text);
}

/** @param {string} text */
function showResult(text) {
  setText('control-result', text);
  clearTimeout(resultTimer);
  resultTimer = setTimeout(() => setText('control-result', ''), resultShownMs);
}

/** @param {string} action */
async function press(action) {
  const run = shownRun;
  if (!run || (action === 'stop' && !confirm(`Stop run ${run.number}? It cannot be resumed.`))) {
    return;
  }
  underWay = action;
  enableButtons();
  showProgress();
  showResult('');
  try {
    await controlRun(action, action === 'start' ? run.next : run.number);
  } catch (error) {
    showResult(`${
        error instanceof InDoubt ? `Asked to ${action} the run, but` :
                                   `Could not ${action} the run:`} ${messageOf(error)}`);
  }
  underWay = '';
  showProgress();
}

/** @param {Overview} overview */
export function showRun({run, leader, is_leader_unheard: isLeaderUnheard}) {
  shownRun = leader && run;
  const phase = run ? run.phase : 'unknown';
  setText('run-name', run && run.number === 0 ? 'No run yet' : `Run ${run ? run.number : ''}`);
  setText('run-phase', phase);
  part('run-phase').className = `pill ${phase}`;
  setText(
      'run-leader',
      leader ? `led by ${leader.name}` :
          isLeaderUnheard ? 'its leader is not heard' :
                            'no leader');
  enableButtons();
  showProgress();
}

for (const action of Object.keys(actions)) {
  part(action).addEventListener('click', () => press(action));
}
