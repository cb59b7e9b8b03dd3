// The state of the run, and the buttons that change it.
import {controlRun, messageOf} from './api.js';
import {find, part, setText} from './dom.js';

/** The phases in which each button works. */
const actions = {
  start: ['stopped'],
  pause: ['running'],
  resume: ['paused'],
  stop: ['running', 'paused'],
};

const resultShownMs = 15000;

/** @type {Run|null} */
let shownRun = null;
let isWaiting = false;
let resultTimer = 0;

function enableButtons() {
  for (const [action, phases] of Object.entries(actions)) {
    find(action, HTMLButtonElement).disabled = isWaiting || !shownRun || !phases.includes(shownRun.phase);
  }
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
  isWaiting = true;
  enableButtons();
  showResult('');
  try {
    await controlRun(action, action === 'start' ? run.next : run.number);
  } catch (error) {
    showResult(`Could not ${action} the run: ${messageOf(error)}`);
  }
  isWaiting = false;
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
}

for (const action of Object.keys(actions)) {
  part(action).addEventListener('click', () => press(action));
}
