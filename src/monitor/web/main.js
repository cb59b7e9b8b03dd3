// Keeps the page up to date, and makes it plain when it is not.
import {getOverview, messageOf, takeTokenFromAddress, Unauthorized, useToken} from './api.js';
import {showCharts} from './charts.js';
import {rampGradient} from './colours.js';
import {showRun} from './controls.js';
import {find, part, setText} from './dom.js';
import {followClockOffset} from './format.js';
import {followHistory} from './history.js';
import {followFinders} from './live.js';
import {showMenu} from './menu.js';
import {showModules} from './modules.js';
import {showDisks, showNodes} from './nodes.js';
import {followRuns} from './runs.js';
import {followRun} from './search.js';
import {showAlarms, showFigures} from './summary.js';

const refreshMs = 1000;
const views = [
  followClockOffset, showRun, showAlarms, showFigures, showCharts, showModules, showNodes, showDisks,
  showMenu, followRun, followRuns, followHistory, followFinders
];

/** @param {boolean} signedIn */
function showSignedIn(signedIn) {
  part('dashboard').hidden = !signedIn;
  part('sign-in').hidden = signedIn;
  document.body.classList.toggle('signed-out', !signedIn);
}

/** @param {string} cause Empty if the page is up to date. */
function showStale(cause) {
  document.body.classList.toggle('stale', cause !== '');
  setText(
      'connection',
      cause &&
          `This page is out of date: ${cause}. Whether data is being taken is not known: run pluck status.`);
  if (cause) {
    document.title = 'Out of date · Pluck';
  }
}

async function refresh() {
  try {
    const overview = await getOverview();
    showSignedIn(true);
    showStale('');
    views.forEach((show) => show(overview));
  } catch (error) {
    if (error instanceof Unauthorized) {
      showSignedIn(false);
    }
    showStale(error instanceof Unauthorized ? '' : messageOf(error));
  }
  setTimeout(refresh, refreshMs);
}

part('sign-in').addEventListener('submit', async (event) => {
  event.preventDefault();
  const input = find('token', HTMLInputElement);
  useToken(input.value.replace(/^.*#token=/, ''));
  input.value = '';
  input.placeholder = await getOverview().then(
      () => '', (error) => error instanceof Unauthorized ? 'That token was refused' : messageOf(error));
});
window.addEventListener('hashchange', takeTokenFromAddress);
document.documentElement.style.setProperty('--ramp', rampGradient);
new ResizeObserver(() => {
  document.documentElement.style.scrollPaddingTop = `${part('top').offsetHeight}px`;
}).observe(part('top'));
takeTokenFromAddress();
refresh();
