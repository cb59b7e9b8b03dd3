// Finding records. An answer that a later search has overtaken is dropped.
import {findRecords, messageOf} from './api.js';
import {showNoRecord, showRecord} from './display.js';
import {element, find, part, setText} from './dom.js';
import {count, runsOf, utc} from './format.js';

const leastFollowPauseMs = 2000;
/** Following pauses this many times as long as it works, so a costly search stays a light load. */
const followPauseFactor = 10;
const form = find('search', HTMLFormElement);
const follow = find('follow', HTMLInputElement);

/** @type {number|null} Null while it is not known. */
let latestRun = null;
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
  const filters = latestRun === null ? {} : {run: latestRun};
  new FormData(form).forEach((value, name) => {
    const text = name === 'key' || name === 'type' ? String(value) : String(value).trim();
    if (text !== '') {
      filters[name] = text;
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
  const {trigger, t, key, type, modules, complete} = record;
  const texts = [String(trigger), utc(t).slice(11, 26), key, type, runsOf(modules), complete ? '' : 'gaps'];
  const row = element('tr', '', ...texts.map((text) => element('td', '', text)));
  row.tabIndex = 0;
  row.addEventListener('click', () => {
    follow.checked = false;
    choose(row, record);
  });
  row.addEventListener('keydown', (event) => event.key === 'Enter' && row.click());
  return row;
}

/**
 * @param {SearchResult} result
 * @param {string|number} run
 */
function summarise({records, before, lost}, run) {
  const found = records.length === 0 ? 'No record found' : `${records.length} found`;
  const reach = before === null ? '' : `, back to trigger ${count(before)}`;
  return `${found} in run ${run}${reach}.${lost && ` Lost from storage: ${lost}.`}`;
}

/** @param {Record<string, string|number>} filters */
async function search(filters) {
  const serial = ++searches;
  const startedAt = performance.now();
  isSearching = true;
  underWay.abort();
  underWay = new AbortController();
  /** @type {SearchResult} */
  let result = {records: [], before: null, lost: ''};
  let summary = filters.run === 0 ? 'No run has been started.' : 'The latest run is not known.';
  if (filters.run) {
    try {
      result = await findRecords(filters, underWay.signal);
      summary = summarise(result, filters.run);
    } catch (error) {
      summary = `The search failed: ${messageOf(error)}`;
    }
  }
  if (serial !== searches) {
    return;
  }
  const rows = result.records.map(rowOf);
  part('results').replaceChildren(...rows);
  setText('search-state', summary);
  part('older').hidden = result.before === null;
  older = {...filters, before: result.before || 1};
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

/** @param {number} module */
export function searchModule(module) {
  find('search-module', HTMLInputElement).value = String(module);
  form.scrollIntoView({behavior: 'smooth'});
  searchByHand(filtersOfForm());
}

/**
 * Searches once as soon as there are records, and again and again only while the user wants that.
 * @param {Overview} overview
 */
export function followRun({run}) {
  latestRun = run ? run.number : latestRun;
  const isDue = follow.checked && !document.hidden && performance.now() > followAt;
  if (run && run.saved > 0 && !isSearching && (searches === 0 || isDue)) {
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
