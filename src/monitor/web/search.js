// Finding records. An answer that a later search has overtaken is dropped.
import {findRecords, messageOf} from './api.js';
import {showNoRecord, showRecord} from './display.js';
import {element, find, part, pickableRow, setText} from './dom.js';
import {count, runsOf, utc} from './format.js';

const leastFollowPauseMs = 2000;
/** Following pauses this many times as long as it works, so a costly search stays a light load. */
const followPauseFactor = 10;
const form = find('search', HTMLFormElement);
const follow = find('follow', HTMLInputElement);

let searches = 0;
/** A browser has few connections to one server, and the overview needs one of them. */
let underWay = new AbortController();
let isSearching = false;
let followAt = 0;
/** @type {Record<string, string|number>} The filters that continue the last search. */
let older = {};

/** Keys and types are taken as they are, spaces included. */
function filtersOfForm() {
  /** @type {Record<string, string|number>} */
  const filters = {};
  new FormData(form).forEach((value, name) => {
    const text = name === 'key' || name === 'type' ? String(value) : String(value).trim();
    if (text !== '') {
      // The page itself prints numbers with commas.
      filters[name] = name === 'trigger' ? text.replace(/,(?=\d{3}\b)/g, '') : text;
    }
  });
  return filters;
}

/**
 * @param {Element} row
 * @param {SavedRecord} record
 */
function choose(row, record) {
  for (const other of part('results').children) {
    other.classList.toggle('chosen', other === row);
  }
  return showRecord(record);
}

/** @param {SavedRecord} record */
function rowOf(record) {
  const {run, trigger, t, key, type, modules, complete} = record;
  const cells = [
    element('td', '', `${run} / ${trigger}`), element('td', 'time', utc(t, run)),
    ...[key, type, runsOf(modules)].map((text) => element('td', '', text)),
    element('td', 'warning', complete ? '' : 'gaps')
  ];
  const row = pickableRow(cells, () => {
    follow.checked = false;
    choose(row, record);
  });
  return row;
}

/**
 * @param {SearchResult} result
 * @param {Record<string, string|number>} filters
 */
function summarise({records, before, before_run: lastRun, lost}, filters) {
  const age = filters.before ? ' older' : '';
  const found = records.length === 0 ? `No${age} record found` : `${records.length}${age} found`;
  const whole = lost ? '' : filters.run ? ` in run ${filters.run}` : ' in all runs';
  const reach = before === null ? whole : `, back to trigger ${count(before)} of run ${lastRun}`;
  return `${found}${reach}.${lost && ` But ${lost}.`}`;
}

/** @param {Record<string, string|number>} filters */
async function search(filters) {
  const serial = ++searches;
  const startedAt = performance.now();
  isSearching = true;
  underWay.abort();
  underWay = new AbortController();
  /** @type {SearchResult} */
  let result = {records: [], before: null, before_run: null, lost: ''};
  let summary;
  try {
    result = await findRecords(filters, underWay.signal);
    summary = summarise(result, filters);
  } catch (error) {
    summary = `The search failed: ${messageOf(error)}`;
  }
  if (serial !== searches) {
    return;
  }
  const rows = result.records.map(rowOf);
  part('results').replaceChildren(...rows);
  setText('search-state', summary);
  part('older').hidden = result.before === null;
  older = {...filters, before: result.before || 1, before_run: result.before_run || 1};
  if (rows.length > 0) {
    await choose(rows[0], result.records[0]);
  } else {
    showNoRecord();
  }
  isSearching = false;
  const now = performance.now();
  followAt = now + Math.max(leastFollowPauseMs, followPauseFactor * (now - startedAt));
}

/** @param {Record<string, string|number>} filters */
function searchByHand(filters) {
  setText('search-state', 'Searching…');
  search(filters);
}

/**
 * Starts afresh, with this filter alone.
 * @param {'module'|'run'} name
 * @param {number} value
 */
export function searchOnly(name, value) {
  form.reset();
  find(`search-${name}`, HTMLInputElement).value = String(value);
  part('records-card').scrollIntoView();
  searchByHand(filtersOfForm());
}

/**
 * Searches once as soon as there are records, and again and again only while the user wants that.
 * @param {Overview} overview
 */
export function followRun({run}) {
  const isDue = follow.checked && !document.hidden && performance.now() > followAt;
  if (run && (run.saved > 0 || run.number > 1) && !isSearching && (searches === 0 || isDue)) {
    search(filtersOfForm());
  }
}

form.addEventListener('submit', (event) => {
  event.preventDefault();
  searchByHand(filtersOfForm());
});
part('older').addEventListener('click', () => {
  follow.checked = false;
  searchByHand(older);
});
