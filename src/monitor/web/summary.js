// What is seen first: the alarms and the headline figures.
import {element, part, setChildren} from './dom.js';
import {bytes, count, duration, percent, rate} from './format.js';

const unknown = '–';

/** @param {Overview} overview */
export function showAlarms({alarms}) {
  const items = alarms.map(
      ({kind, severity, text, advice}) => element(
          'li', severity, element('strong', '', severity), element('span', '', text),
          element('span', 'quiet', advice), element('code', '', kind)));
  setChildren(part('alarms'), items.length > 0 ? items : [element('li', 'ready', 'No alarms')]);
  document.title = alarms.length > 0 ? `(${alarms.length}) Pluck` : 'Pluck';
}

/**
 * @param {string} name
 * @param {string} value
 * @param {string} detail
 * @param {string} tone
 */
function figure(name, value, detail, tone = '') {
  return element(
      'div', `card ${tone}`, element('dt', '', name), element('dd', 'value', value),
      element('dd', 'quiet', detail));
}

/** @param {number|null} limit */
function under(limit) {
  return limit === null ? unknown : `< ${duration(limit)}`;
}

/** @param {Recent} recent */
function waitFigure({wait_p50_s: median, wait_p99_s: slowest}) {
  const detail = median === null ? 'none saved in 10 s' : `half of them ${under(median)}`;
  return figure('Wait, 99% of records', under(slowest), detail);
}

/**
 * A monitor that has just started has seen less than 10 s.
 * @param {Recent} recent
 * @param {Overview['leader']} leader
 */
function deadTimeFigure({dead_ratio: dead, length_s: length}, leader) {
  return figure(
      `Dead time, last ${Math.min(10, Math.round(length))} s`, dead === null ? unknown : percent(dead),
      leader ? `${duration(leader.dead_s)} under this leader` : '', dead ? 'dead' : '');
}

/** @param {Disk[]} disks */
function diskFigure(disks) {
  const times = disks.flatMap((disk) => disk.until_full_s === null ? [] : [disk.until_full_s]);
  const rooms = disks.flatMap((disk) => disk.free_bytes === null ? [] : [disk.free_bytes]);
  return figure(
      'First disk full in', times.length > 0 ? duration(Math.min(...times)) : unknown,
      rooms.length > 0 ? `least room ${bytes(Math.min(...rooms))}` : '');
}

/** @param {Overview['archive']} archive */
function archiveFigures(archive) {
  if (!archive) {
    return [];
  }
  const room = archive.free_bytes === null ? '' : `, room for ${bytes(archive.free_bytes)}`;
  return [figure('Archive lag', duration(archive.lag_s), `${bytes(archive.waiting_bytes)} wait${room}`)];
}

/** @param {Overview} overview */
export function showFigures({run, leader, recent, history, disks, archive}) {
  const now = history[history.length - 1] || recent;
  /** @param {'accepted'|'saved'|'refused'} name */
  const total = (name) => run ? `${count(run[name])} in this run` : '';
  const gaps = run && run.incomplete > 0 ? `, ${count(run.incomplete)} with gaps` : '';
  setChildren(part('figures'), [
    figure('Accepted', rate(now.accepted_hz), total('accepted'), 'accepted'),
    figure('Saved', rate(now.saved_hz), total('saved') + gaps, 'saved'),
    figure('Refused', rate(now.refused_hz), total('refused'), now.refused_hz > 0 ? 'refused' : ''),
    waitFigure(recent),
    deadTimeFigure(recent, leader),
    figure(
        'Fetched', `${bytes(recent.bytes_per_s)}/s`, leader ? `backlog ${bytes(leader.backlog_bytes)}` : ''),
    diskFigure(disks),
    ...archiveFigures(archive),
  ]);
}
