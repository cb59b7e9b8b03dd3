/* Which history a cold start goes on with, if any (rule T11).
 *
 * lost_tail.pml follows one history page by page. Here a page is written in one step, opening pages are left out, and
 * the pages form a tree: backups are restored, histories are given up, and copies of the cluster run elsewhere.
 * Hosts 0 to 2 have a storage node, and host 3 has only its note. A host hears of commits at any delay, and then
 * renews its note, its bookmark and its stamp. A start may not hear host 3, nor host 2 if that is retired.
 *
 * Checked at every start, for the saved pages that no operator has given up:
 *   - It hides none that a host which it hears has ever noted, unless that note was lost.
 *   - It hides none at all if one disk has failed (but for a trial's), or two that show it, or any number whose hosts
 *     kept their bookmarks.
 *   - It needs no operator after one failed disk, or two emptied ones after a clean end, unless some witness names a
 *     history that was never given up.
 * So the limit is a loss that no host which is heard has noted, on disks that failed together with their bookmarks.
 *
 * Scenarios, each with at most FAULTS faults:
 *   (always) folders are emptied, alone or with the host's note and bookmark.
 *   BACKUP   one folder or all go back to a backup of the first page, alone or with the hosts' other files.
 *   TRIAL    the backup is first restored elsewhere, and runs there.
 *   RETIRE   node 2 is retired and reinstated, or given up at a start.
 *   ENDS     a page may be a clean end.
 * Defining WITHOUT_<RULE> leaves that rule out.
 */

#define NODES 3
#define HOSTS 4
#define NONE 0
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(nodes) (HAS(nodes, 0) + HAS(nodes, 1) + HAS(nodes, 2))
#define RESERVED_EPOCHS 8
#define NEWER(a, b) (page[a].epoch > page[b].epoch || (page[a].epoch == page[b].epoch && a > b))
#define IN_SERVICE(p) (page[p].retires -> 3 : 7)
#define AWAITED(p) (page[p].retires && page[p].is_firm -> 3 : 7)
/* While nodes 0 and 1 are alike, it is enough to try each thing on the first. */
#define DIFFER (newest[0] != newest[1] || stamp[0] != stamp[1] || acknowledged[0] != acknowledged[1] || \
                note[0] != note[1] || HAS(failed, 0) != HAS(failed, 1))

typedef Page {
  byte epoch;
  byte chain;    /* The page and all on the way to it. */
  byte given_up; /* All on the way to the heads that its history has given up. */
  byte follows;  /* The committed page of its era that it names. */
  bit retires;   /* Node 2. */
  bit is_firm;   /* That had been committed before (takeover.pml). */
  bit clean_end
};
Page page[PAGES + 1];
byte pages = 1;

/* In the folders: the newest page, and the committed one that the stamp names. */
byte newest[NODES] = 1, stamp[NODES] = 1;
/* Outside them: the newest page that the node has synced, and the committed one that the host has heard of. */
byte acknowledged[NODES] = 1, note[HOSTS] = 1;
byte backup = 1; /* The page that it ends with. */
byte head = 1;   /* The page that was committed last. */
bit leading = true;

/* What only the checks know. */
byte saved = 2;        /* Pages that no start has left out so far. */
byte noted[HOSTS] = 2; /* All that a host's note has ever been past. */
byte waived;           /* By any operator's word. */
byte settled;          /* By the words that the latest salvage could know of. */
byte last_salvage;
byte failed;           /* Disks that have taken no committed page since they failed. */
byte unmarked;         /* Those of them that may look sound. */
byte forgetful;        /* Those of them whose bookmark went too. */
bit changing;          /* A start has left the history of `head`, and has not yet committed a page. */
byte passed_by;        /* Nodes whose last page a start has left out, being without them or on a trial's folder. */
bit after_down;
byte faults;

/* Within one step. */
byte heard, from, gives_up, draft;
hidden byte i, j, best, flaws, witnesses, highest, unexplained, inherited, went_on, stranded, takers;

/* ---- The rules ---- */

#define ON_THE_WAY(place, p) (place == NONE || HAS(page[p].chain, place))

#if defined(WITHOUT_NAMING_HEADS)
/* A generation number, which each salvage raises. */
#define GIVEN_UP(place, p) (page[place].epoch / RESERVED_EPOCHS < page[p].epoch / RESERVED_EPOCHS)
#elif defined(WITHOUT_REMEMBERING_HEADS)
#define GIVEN_UP(place, p) false
#else
#define GIVEN_UP(place, p) HAS(page[p].given_up, place)
#endif

#define EXPLAINED(place, p) (ON_THE_WAY(place, p) || GIVEN_UP(place, p))
#define REFUSED(node, p) (!ON_THE_WAY(stamp[node], p))

#ifdef WITHOUT_PLACING_ACKNOWLEDGEMENTS
#define HAD_MORE(node, p) NEWER(acknowledged[node], p)
#else
#define HAD_MORE(node, p) (!EXPLAINED(acknowledged[node], p))
#endif

#define LACKS_PAGES(node, p) (newest[node] == NONE || REFUSED(node, p))

#ifdef WITHOUT_NOTES
#define IS_ASKED(host) (HAS(heard, host) && host < NODES)
#elif defined(WITHOUT_HEARING_RETIRED_NODES)
#define IS_ASKED(host) (HAS(heard, host) && (host != 2 || !page[from].retires))
#else
#define IS_ASKED(host) HAS(heard, host)
#endif

inline weigh(place) {
  highest = (page[place].epoch > highest -> page[place].epoch : highest);
  inherited = inherited | page[place].given_up;
  unexplained = unexplained | (EXPLAINED(place, from) -> 0 : page[place].chain)
}

inline hear_witnesses() {
  highest = 0;
  inherited = 0;
  unexplained = 0;
  flaws = 0;
  witnesses = 0;
  went_on = false;
  for (i : 0 .. HOSTS - 1) {
    if
    :: IS_ASKED(i) -> weigh(note[i])
    :: else
    fi
  }
  for (i : 0 .. NODES - 1) {
    if
    :: IS_ASKED(i) ->
       weigh(stamp[i]);
       weigh(page[newest[i]].follows);
       highest = (page[newest[i]].epoch > highest -> page[newest[i]].epoch : highest);
       highest = (page[acknowledged[i]].epoch > highest -> page[acknowledged[i]].epoch : highest);
       went_on = went_on || HAD_MORE(i, from)
    :: else
    fi;
    if
    :: !HAS(AWAITED(from), i)
    :: HAS(AWAITED(from), i) && (!HAS(heard, i) || LACKS_PAGES(i, from) || HAD_MORE(i, from)) -> flaws++
    :: else -> witnesses++
    fi
  }
}

/* The newest page of those that explain every witness. */
inline find_newest() {
  best = NONE;
  for (j : 0 .. NODES - 1) {
    from = (HAS(heard, j) -> newest[j] : NONE);
    hear_witnesses();
#ifdef WITHOUT_PASSING_OVER_GIVEN_UP_PAGES
    unexplained = 0;
#endif
    best = (!unexplained && NEWER(from, best) -> from : best)
  }
  from = best
}

#define ENDED_CLEANLY (page[from].clean_end && !went_on && witnesses > 0)
#define IS_NEW (highest == 0)
#define STARTS (!unexplained && (IS_NEW || flaws <= (ENDED_CLEANLY -> 2 : 1)))

/* ---- The checks ---- */

#define IS_STRANDED(place) (place != NONE && !HAS(page[head].chain | settled, place))
#define IS_FOREIGN(place) (IS_STRANDED(place) && !(page[place].chain & page[head].chain))

inline check_start() {
  for (i : 0 .. HOSTS - 1) {
    assert(!HAS(heard, i) || !(noted[i] & ~waived & ~page[from].chain))
  }
  takers = failed | (7 & ~heard & AWAITED(from));
  assert(!(saved & ~waived & ~page[from].chain) ||
         !((COUNT(takers) <= 1 && backup == 1) || (COUNT(takers) == 2 && !unmarked) || (!forgetful && takers == failed)))
}

inline check_refusal() {
  stranded = changing;
  for (i : 0 .. HOSTS - 1) {
    stranded = stranded || (HAS(heard, i) && IS_STRANDED(note[i]))
  }
  for (i : 0 .. NODES - 1) {
    stranded = stranded || (HAS(heard, i) && (IS_STRANDED(stamp[i]) || IS_STRANDED(page[newest[i]].follows) ||
                                              IS_FOREIGN(newest[i]) || (HAS(passed_by, i) && IS_STRANDED(acknowledged[i]))))
  }
  takers = (failed | ~heard) & (AWAITED(head) | AWAITED(from));
  assert(stranded || COUNT(takers) > (after_down && !page[head].retires && !unmarked -> 2 : 1))
}

/* ---- The leader ---- */

inline begin_page(in_epoch) {
  pages++;
  draft = pages;
  page[draft].epoch = in_epoch;
  page[draft].chain = page[from].chain | BIT(draft);
  page[draft].given_up = page[from].given_up;
  page[draft].retires = page[from].retires;
  page[draft].is_firm = page[from].retires && (page[from].is_firm || from == head);
  for (i : 0 .. NODES - 1) {
    takers = heard && (!HAS(heard, i) || (backup != 1 && from == backup));
    passed_by = passed_by | (takers && !ON_THE_WAY(acknowledged[i], draft) -> BIT(i) : 0)
  }
  after_down = false
}

inline give_up() {
  waived = waived | (gives_up & ~page[from].chain);
#ifdef WITHOUT_INHERITING_HEADS
  page[draft].given_up = page[draft].given_up | gives_up
#else
  page[draft].given_up = page[draft].given_up | gives_up | inherited
#endif
}

#ifdef WITHOUT_KEEPING_TO_NODES_IN_SERVICE
#define SERVING IN_SERVICE(draft)
#else
#define SERVING (IN_SERVICE(from) & IN_SERVICE(draft))
#endif
#define TAKES(node) (HAS(SERVING, node) && !REFUSED(node, draft))
#define TAKERS (TAKES(0) | TAKES(1) << 1 | TAKES(2) << 2)
/* A clean end, the page after it and a cold start wait for a third node, if there is one (lost_tail.pml). */
#ifdef ENDS
#define WAITS (page[from].clean_end || page[draft].clean_end || page[draft].follows == NONE)
#else
#define WAITS false
#endif
#define IS_ENOUGH(nodes) (COUNT(nodes) >= 2 && (!WAITS || nodes == TAKERS))

inline store(nodes) {
  d_step {
    (nodes & TAKERS) == nodes && ((nodes & 3) != 2 || DIFFER);
    for (i : 0 .. NODES - 1) {
      if
      :: HAS(nodes, i) -> acknowledged[i] = draft; newest[i] = (NEWER(draft, newest[i]) -> draft : newest[i])
      :: else
      fi
    }
    leading = IS_ENOUGH(nodes);
    if
    :: leading ->
       /* A node that misses such a page, or is left at a clean end, has failed and may not show it. */
       takers = ((WAITS -> IN_SERVICE(from) : 0) | (page[newest[2]].clean_end -> 4 : 0)) & ~nodes;
       failed = (failed & ~nodes) | takers;
       unmarked = (unmarked & ~nodes) | takers;
       forgetful = forgetful & ~nodes;
       head = draft;
       saved = saved | page[draft].chain;
       changing = false;
       after_down = page[draft].clean_end
    :: else
    fi;
    heard = 0;
    from = NONE;
    gives_up = 0;
    draft = NONE
  }
}

inline write_page() {
  if
  :: store(1)
  :: store(2)
  :: store(3)
  :: store(5)
  :: store(6)
  :: store(7)
  :: d_step { !TAKES(0) && !TAKES(1) -> leading = false; heard = 0; from = NONE; gives_up = 0; draft = NONE }
  fi
}

inline go_on() {
  from = head;
  begin_page(page[head].epoch);
  page[draft].follows = head
}

inline start_alone() {
  saved = saved & page[from].chain;
  changing = changing || !HAS(page[from].chain, head) || (from == backup && from != head);
  settled = (HAS(page[from].chain, last_salvage) -> settled : 0);
  begin_page(highest + 1);
  page[draft].retires = page[from].retires || !HAS(heard, 2)
}

#ifdef WITHOUT_OUTRANKING
#define SALVAGE_EPOCH (page[from].epoch + 1)
#else
#define SALVAGE_EPOCH ((highest / RESERVED_EPOCHS + 1) * RESERVED_EPOCHS)
#endif

inline salvage(chosen) {
  d_step {
    from = chosen;
    hear_witnesses();
    gives_up = unexplained;
    stranded = HAS(page[from].chain, last_salvage);
    for (i : 0 .. HOSTS - 1) {
      stranded = stranded || (HAS(heard, i) && HAS(page[note[i]].chain, last_salvage))
    }
    for (i : 0 .. NODES - 1) {
      gives_up = gives_up | (HAS(heard, i) -> page[acknowledged[i]].chain : 0);
      failed = failed | (REFUSED(i, from) -> BIT(i) : 0)
    }
    settled = (stranded -> settled : 0) | (gives_up & ~page[from].chain);
    saved = saved & page[from].chain;
    changing = true;
    begin_page(SALVAGE_EPOCH);
    page[draft].retires = page[from].retires || !HAS(heard, 2);
    last_salvage = draft;
    give_up()
  }
}

inline start_cold() {
  if
  :: heard = 15
  :: heard = 7
#ifdef RETIRE
  :: heard = 11
  :: heard = 3
#endif
  fi;
  d_step {
    find_newest();
    hear_witnesses();
    if
    :: STARTS -> check_start(); leading = true
    :: else -> check_refusal()
    fi
  }
  if
  :: d_step { pages == PAGES -> leading = false; heard = 0; from = NONE }
  :: d_step { pages < PAGES && leading -> hear_witnesses(); start_alone() }; write_page()
  :: pages < PAGES && !leading ->
     if
     :: salvage(NONE)
     :: newest[0] != NONE -> salvage(newest[0])
     :: newest[1] != NONE -> salvage(newest[1])
     :: newest[2] != NONE && HAS(heard, 2) -> salvage(newest[2])
     fi;
     write_page()
  fi
}

/* Under a running leader. */
inline give_up_late(host) {
  d_step {
    !EXPLAINED(note[host], head);
    go_on();
    gives_up = page[note[host]].chain;
    inherited = page[note[host]].given_up;
    changing = true;
    settled = settled | (gives_up & ~page[from].chain);
    last_salvage = draft;
    give_up()
  }
}

/* ---- The hosts ---- */

#ifdef WITHOUT_KEEPING_UNEXPLAINED_NOTES
#define ADOPTS(host) true
#else
#define ADOPTS(host) EXPLAINED(note[host], head)
#endif

inline hear(host) {
  if
  :: ADOPTS(host) ->
     note[host] = head;
     noted[host] = noted[host] | page[head].chain;
     if
     :: host < NODES && newest[host % NODES] != NONE && !REFUSED(host % NODES, head) -> stamp[host % NODES] = head
     :: else
     fi
  :: else
  fi
}

inline put_folder(node, content) {
  newest[node] = content;
  stamp[node] = content;
  failed = failed | BIT(node);
  unmarked = (content == NONE -> unmarked & ~BIT(node) : unmarked | BIT(node))
}

inline put_host(node, content) {
  put_folder(node, content);
  acknowledged[node] = content;
  note[node] = content;
  noted[node] = page[content].chain;
  forgetful = forgetful | BIT(node)
}

inline fail(content) {
  if
  :: d_step { put_folder(0, content) }
  :: d_step { DIFFER -> put_folder(1, content) }
  :: d_step { put_folder(2, content) }
  :: d_step { put_folder(0, content); put_folder(1, content); put_folder(2, content) }
  :: d_step { put_host(0, content) }
  :: d_step { DIFFER -> put_host(1, content) }
  :: d_step { put_host(0, content); put_host(1, content); put_host(2, content) }
  fi
}

inline try_elsewhere(in_epoch) {
  pages++;
  page[pages].epoch = in_epoch;
  page[pages].chain = page[backup].chain | BIT(pages);
  page[pages].given_up = page[backup].given_up;
  backup = pages
}

#define MAY_WRITE (leading && pages < PAGES)
#define MAY_TRY (backup == 1 && pages < PAGES)

active proctype cluster() {
  d_step { page[1].epoch = 2; page[1].chain = BIT(1) }
  do
  :: atomic { !leading -> start_cold() }
  :: atomic { d_step { MAY_WRITE -> go_on() }; write_page() }
#ifdef ENDS
  :: atomic { d_step { MAY_WRITE -> go_on(); page[draft].clean_end = true }; write_page() }
#endif
#ifdef RETIRE
  :: atomic { d_step { MAY_WRITE -> go_on(); page[draft].retires = !page[head].retires }; write_page() }
  :: atomic { MAY_WRITE && !EXPLAINED(note[2], head) -> give_up_late(2); write_page() }
#endif
  :: atomic { MAY_WRITE && !EXPLAINED(note[3], head) -> give_up_late(3); write_page() }
  :: d_step { leading -> hear(0); hear(1) }
  :: d_step { leading -> hear(2) }
  :: d_step { leading -> hear(3) }
  :: leading = false
  :: atomic { d_step { !leading && faults < FAULTS -> faults++ }; fail(NONE) }
#ifdef BACKUP
  :: atomic { d_step { !leading && faults < FAULTS -> faults++ }; fail(backup) }
#endif
#ifdef TRIAL
  :: d_step { MAY_TRY -> try_elsewhere(page[backup].epoch + 1) }
  :: d_step { MAY_TRY -> try_elsewhere(page[backup].epoch + 2 * RESERVED_EPOCHS) }
#endif
  od
}
