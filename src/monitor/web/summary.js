// What is seen first: the alarms and the headline figures.
import {element, part, setChildren, setText} from './dom.js';
import {bytes, count, duration, percent, rate} from './format.js';

const unknown = '–';

/**
 * What is between backticks is a command.
 * @param {string} className
 * @param {string} text
 */
function line(className, text) {
  return element(
      'p', className, ...text.split('`').map((piece, i) => i % 2 === 1 ? element('code', '', piece) : piece));
}

/** @param {Alarm[]} alike They have the same kind and advice. */
function alarmBox(alike) {
  const [{kind, severity, advice}] = alike;
  const related = alike.flatMap((alarm) => alarm.related.map(({text}) => text));
  const lines = [...alike.map(({text}) => line('', text)), line('advice', advice)];
  if (related.length > 0) {
    lines.push(line('quiet', `Also: ${related.join(' · ')}`));
  }
  return element(
      'li', severity, element('strong', '', severity), element('div', '', ...lines),
      element('code', '', kind));
}

/**
 * The only green is for a cluster that records, and has no alarm.
 * @param {Overview} overview
 */
export function showAlarms({alarms, recording}) {
  /** @type {Map<string, Alarm[]>} */
  const boxes = new Map();
  for (const alarm of alarms) {
    const key = alarm.kind + alarm.advice;
    boxes.set(key, [...boxes.get(key) || [], alarm]);
  }
  setChildren(part('alarms'), [...boxes.values()].map(alarmBox));
  const isRecording = recording.state === 'recording';
  const remark = boxes.size > 0 ? ', with alarms' : '. No alarms.';
  setText('recording', recording.text + (isRecording ? remark : ''));
  part('recording').className = isRecording && boxes.size > 0 ? 'warning' : recording.state;
  document.title = `${boxes.size > 0 ? `(${boxes.size}) ` : ''}${
      isRecording ? '' : `${recording.text.split(':')[0]} · `}Pluck`;
}

/**
 * @param {string} name
 * @param {string} value
 * @param {string} detail Each of its lines gets one on the page.
 * @param {string} tone
 */
function figure(name, value, detail, tone = '') {
  return element(
      'div', `card ${tone}`, element('dt', '', name), element('dd', 'value', value),
      ...detail.split('\n').map((text) => element('dd', 'quiet', text)));
}

/**
 * @param {(value: number) => string} inWords
 * @param {number|null} value
 */
function known(inWords, value) {
  return value === null ? unknown : inWords(value);
}

/** @param {number|null} limit */
function under(limit) {
  return known((seconds) => `< ${duration(seconds)}`, limit);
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
      `Dead time, last ${Math.min(10, Math.round(length))} s`, known(percent, dead),
      leader ? `${duration(leader.dead_s)} under this leader` : '', dead ? 'dead' : '');
}

/**
 * @param {Disk[]} disks
 * @param {Overview['dump_room']} dump
 */
function diskFigure(disks, dump) {
  const times = disks.flatMap((disk) => disk.until_full_s === null ? [] : [disk.until_full_s]);
  const rooms = disks.flatMap((disk) => disk.free_bytes === null ? [] : [disk.free_bytes]);
  return figure(
      'First disk full in', times.length > 0 ? duration(Math.min(...times)) : unknown,
      (rooms.length > 0 ? `least room ${bytes(Math.min(...rooms))}` : '') +
          (dump ? `\na dump of ${dump.now_s} s fits` : ''));
}

/** @param {Overview['archive']} archive */
function archiveFigures(archive) {
  if (!archive) {
    return [];
  }
  const room = archive.free_bytes === null ? '' : `, room for ${bytes(archive.free_bytes)}`;
  const runs = archive.waiting_runs > 0 ? `\nearlier runs among them: ${count(archive.waiting_runs)}` : '';
  return [figure(
      'Archive lag', duration(archive.lag_s), `${bytes(archive.waiting_bytes)} wait${room}${runs}`)];
}

/** @param {Dump} dump */
function dumpFigure(dump) {
  const isWriting = dump.phase === 'writing';
  const done = isWriting ? dump.written_bytes : dump.copied_bytes;
  const what = isWriting ? 'is written' : 'has two copies';
  return figure(
      `Dump ${dump.trigger} of run ${dump.run}`,
      done !== null && dump.bytes ? percent(done / dump.bytes) : unknown,
      `${dump.bytes ? `of ${bytes(dump.bytes)} ` : ''}${what}\none copy for ${duration(dump.one_copy_s)}`);
}

/** @param {Overview} overview */
export function showFigures(
    {run, leader, recent, history, disks, archive, refusals, dumps, dump_room: room}) {
  const now = history[history.length - 1] || recent;
  const isHeard = now.dead_ratio !== null;
  /** @param {'accepted'|'saved'|'refused'} name */
  const total = (name) => run ? `${count(run[name])} in this run` : '';
  const gaps = run && run.incomplete > 0 ? `, ${count(run.incomplete)} with gaps` : '';
  const reasons = refusals.map((one) => `${count(one.count)} ${one.reason} in 10 s`);
  setChildren(part('figures'), [
    figure('Accepted', known(rate, now.accepted_hz), total('accepted'), 'accepted'),
    figure('Saved', known(rate, now.saved_hz), total('saved') + gaps, 'saved'),
    figure(
        'Refused', known(rate, now.refused_hz), [...reasons, total('refused')].join('\n'),
        reasons.length > 0 ? 'refused' : ''),
    waitFigure(recent),
    deadTimeFigure({...recent, dead_ratio: isHeard ? recent.dead_ratio : null}, leader),
    figure(
        'Fetched', isHeard ? `${bytes(recent.bytes_per_s)}/s` : unknown,
        leader ? `backlog ${bytes(leader.backlog_bytes)}` : ''),
    diskFigure(disks, room),
    ...run ? archiveFigures(archive) : [figure('Archive and dumps', unknown, 'not known')],
    ...dumps.map(dumpFigure),
  ]);
}
