// Requests to the monitor node. The token is kept for this tab only, and is sent in a header.

const overviewLimitMs = 3000;

export class Unauthorized extends Error {}
/** A command was sent, and no verdict on it came back. */
export class InDoubt extends Error {}

/** @param {string} token */
export function useToken(token) {
  sessionStorage.setItem('token', encodeURIComponent(token.trim()));
}

/** Takes the token out of the address bar, where onlookers and screenshots would see it. */
export function takeTokenFromAddress() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) {
    useToken(token);
    history.replaceState(null, '', location.pathname);
  }
}

/** @param {unknown} error */
export function messageOf(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * @param {string} path
 * @param {Record<string, string|number>} parameters
 * @param {RequestInit} options
 */
async function call(path, parameters, options = {}) {
  const query = Object.entries(parameters).map(([name, value]) => `${name}=${encodeURIComponent(value)}`);
  const headers = {Authorization: `Bearer ${sessionStorage.getItem('token')}`};
  const fail = () => {
    throw options.method === 'POST' ?
        new InDoubt('it is not known whether the command took effect: the monitor node does not answer') :
        new Error('the monitor node does not answer');
  };
  const response = await fetch(`api/${path}?${query.join('&')}`, {...options, headers}).catch(fail);
  const body = await response.json().catch(fail);
  if (!response.ok) {
    throw new (response.status === 401 ? Unauthorized : body.is_in_doubt ? InDoubt : Error)(body.error);
  }
  return body;
}

/** @returns {Promise<Overview>} */
export function getOverview() {
  const limit = new AbortController();
  setTimeout(() => limit.abort(), overviewLimitMs);
  return call('overview', {}, {signal: limit.signal});
}

/**
 * @param {Record<string, string|number>} filters
 * @param {AbortSignal} signal
 * @returns {Promise<SearchResult>}
 */
export function findRecords(filters, signal) {
  return call('records', filters, {signal});
}

/**
 * @param {number} most
 * @returns {Promise<{entries: HistoryEntry[], all: number}>} The newest first.
 */
export function getHistory(most) {
  return call('history', {most});
}

/**
 * @param {number} last
 * @returns {Promise<{runs: RunSummary[], first: number}>} From that run back to `first`.
 */
export function getRuns(last) {
  return call('runs', {last});
}

/**
 * @param {SavedRecord} record
 * @param {View|null} view
 * @param {{rows: number, columns: number}} size
 * @param {AbortSignal} signal
 * @returns {Promise<Picture>}
 */
export function getPicture({run, trigger}, view, size, signal) {
  const bounds = view && {
    first_wire: view.wires[0],
    end_wire: view.wires[1],
    first_sample: view.samples[0],
    end_sample: view.samples[1],
  };
  return call('picture', {run, trigger, ...size, ...bounds}, {signal});
}

/**
 * @param {Record<string, string|number>} wanted
 * @param {AbortSignal} signal
 * @returns {Promise<Picture>} Its record has no run and no trigger.
 */
export function getPeek(wanted, signal) {
  return call('peek', wanted, {signal});
}

/**
 * @param {Record<string, string>} region
 * @param {AbortSignal} signal
 * @returns {Promise<Channels>}
 */
export function getChannels(region, signal) {
  return call('channels', region, {signal});
}

/**
 * @param {string} action
 * @param {number} run
 */
export async function controlRun(action, run) {
  // The monitor refuses a command that reaches it long after this reading of its clock.
  const overview = await getOverview();
  await call('run', {action, run, given_at: overview.steady_ms}, {method: 'POST'});
}
