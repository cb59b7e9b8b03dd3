/* The end of the log through the loss of two disks out of three (rules T9 to T11).
 *
 * takeover.pml shows that leaders act as if they came one after another, so here one process is all of them.
 * Each term begins with a search, as after a power cut, or from etcd's head. It may end
 * after any step. The disks are explicit, and the first two may be emptied at any moments, WIPES times in all.
 * An operator salvages whenever the search is in doubt.
 *
 * A page that must wait for its third copy always does. The product gives up on a node that is out, which makes
 * that a third failed disk. Repair is left out but for what it could hide, so nothing here relies on it.
 *
 * Scenarios:
 *   RUNS   a leader may start runs.
 *   ENDS   a leader may announce and mark a clean end.
 *   OLD    a lost disk may also come back as an old copy, which shows no sign of it. The nodes write bookmarks,
 *          at any delay. What those have heard of is not left out without a word.
 * Defining WITHOUT_<RULE> leaves that rule out.
 */

#define DISKS 3
#define NO_PAGE PAGES
#define BIT(n) (1 << (n))
#define RESERVED_RUNS 1
#define RESERVED_EPOCHS TERMS
#define ON_TWO (acks == 3 || acks > 4)
#define ON_THREE (acks == 7)
#define NEWER(a, b) (page[a].epoch > page[b].epoch || (page[a].epoch == page[b].epoch && a > b))

/* Pages are numbered as they are begun. The first leader has committed page 0, which is on all disks. */
typedef Page {
  byte epoch = 1;
  byte chain = 1;                /* The page and all before it. */
  byte last_run;                 /* The latest run's number, or the last that a salvage skipped. */
  byte reserved = RESERVED_RUNS; /* LogState::reserved_through. */
  bit opening;
  bit ending;                    /* Announced or clean. */
  bit clean_end
};
Page page[PAGES];
byte pages = 1;

/* All that a search can learn from each disk. */
byte newest[DISKS], top_epoch[DISKS] = 1;
byte stamped = 7;
byte wipes;

/* The bookmarks: each node's newest synced page, and the furthest that any has as committed. */
byte bookmarked[DISKS], bookmarked_commit;
bit has_old_disk;

/* What clients and operators have been told. */
byte told_chain = 1, told_run, told_epoch = 1;
bit told_clean_end; /* And no page has been begun since. */

/* The leader. */
byte terms;
byte last, committed; /* The pages that it has begun and committed last. */
byte acks = 7;         /* The disks that have acknowledged `last`. */
byte reserved = RESERVED_RUNS, reserve_on_three;
byte blank_before;    /* The disks that were blank when it began `last`, and have not been emptied again. */
byte may_stamp;       /* The same for a page that is committed. */
bit leading = true, after_search, waits, starts_run;

hidden byte d, flaws, highest;

inline put(what, on) {
  top_epoch[on] = (page[what].epoch > top_epoch[on] -> page[what].epoch : top_epoch[on]);
  if
  :: !page[what].opening && (newest[on] == NO_PAGE || NEWER(what, newest[on])) -> newest[on] = what
  :: else
  fi
}

/* ---- HeadSearch and doubt_about_end ---- */

#if defined(WITHOUT_COUNTING_EMPTY_DISKS)
#define TOLERATED DISKS
#elif defined(WITHOUT_LOOKING_FOR_A_SUCCESSOR)
#define TOLERATED (page[last].clean_end -> 2 : 1)
#elif defined(WITHOUT_CLEAN_END)
#define TOLERATED 1
#else
#define TOLERATED (page[last].clean_end && highest == page[last].epoch -> 2 : 1)
#endif

#if defined(OLD) && !defined(WITHOUT_BOOKMARKING_SYNCED_PAGES)
#define HAS_LOST_PAGES(disk) NEWER(bookmarked[disk], last)
#else
#define HAS_LOST_PAGES(disk) false
#endif

#if defined(OLD) && !defined(WITHOUT_BOOKMARKING_COMMITS)
#define HAD_GONE_FURTHER NEWER(bookmarked_commit, last)
#else
#define HAD_GONE_FURTHER false
#endif

#define TOLD_AND_BOOKMARKED \
  (told_chain & (page[bookmarked_commit].chain | (bookmarked[0] == bookmarked[1] -> BIT(bookmarked[0]) : 0)))
#define PROMISED (has_old_disk -> TOLD_AND_BOOKMARKED : told_chain)

inline search() {
  last = 0;
  highest = 0;
  flaws = 0;
  for (d : 0 .. DISKS - 1) {
    highest = (top_epoch[d] > highest -> top_epoch[d] : highest);
    last = (newest[d] != NO_PAGE && NEWER(newest[d], last) -> newest[d] : last)
  }
  for (d : 0 .. DISKS - 1) {
    flaws = flaws + ((newest[d] != NO_PAGE || stamped & BIT(d)) && !HAS_LOST_PAGES(d) -> 0 : 1)
  }
}

/* The empty disks are the worst place for it. */
inline copy_head() {
  put(last, 0);
  put(last, 1)
}

/* ---- The leader: LogWriter, ThirdCopyWait and RunControl ---- */

#ifdef WITHOUT_WAITING_AFTER_A_CLEAN_END
#define FOLLOWS_CLEAN_END false
#else
#define FOLLOWS_CLEAN_END page[last].ending
#endif

#ifdef WITHOUT_ANNOUNCING_THE_END
#define IS_ANNOUNCED true
#else
/* Every page from the committed one to the one before `last` has an ending. */
#define IS_ANNOUNCED (page[committed].ending && (committed == last - 1 || (committed == last - 2 && page[last - 1].ending)))
#endif

#ifdef WITHOUT_RESERVING
#define MAY_START_RUN true
#else
#define MAY_START_RUN (page[last].last_run < reserved)
#endif

#ifdef WITHOUT_A_NEW_PAGE_BEFORE_A_STAMP
#define STAMPABLE (IS_OPEN -> 7 : 0)
#else
#define STAMPABLE may_stamp
#endif

#define IS_WRITTEN (ON_TWO && (!waits || ON_THREE))
#define IS_OPEN (page[committed].epoch == page[last].epoch && !page[committed].opening)
#define MAY_BEGIN_PAGE (leading && pages < PAGES && (committed == last || (IS_OPEN && IS_WRITTEN && !starts_run)))

inline begin_page() {
  page[pages].epoch = page[last].epoch;
  page[pages].chain = page[last].chain | BIT(pages);
  page[pages].last_run = page[last].last_run;
  page[pages].reserved = reserved;
  waits = FOLLOWS_CLEAN_END;
#ifdef RUNS
  reserve_on_three = page[committed].last_run + RESERVED_RUNS;
#endif
  blank_before = 7 & ~stamped;
  acks = 0;
  starts_run = false;
  told_clean_end = false;
  last = pages;
  pages++
}

inline open_epoch() {
  committed = last;
  reserved = page[last].reserved;
  may_stamp = 0;
  begin_page();
  page[last].opening = true;
  page[last].epoch = highest + 1;
#ifndef WITHOUT_WAITING_AFTER_A_SEARCH
  waits = waits || after_search;
#endif
  if
  :: page[last].epoch > page[committed].epoch + RESERVED_EPOCHS ->
#ifndef WITHOUT_SKIPPING_RUNS
     page[last].last_run = page[last].last_run + RESERVED_RUNS;
#endif
#ifdef WITHOUT_SKIPPING_EPOCHS
     page[last].epoch = page[last].epoch - RESERVED_EPOCHS;
#endif
     waits = true
  :: else
  fi;
  leading = true;
  terms++
}

inline take_over() {
  highest = page[last].epoch;
  last = committed;
  open_epoch();
  page[last].ending = page[committed].ending;
  page[last].clean_end = page[committed].clean_end
}

inline start_cold() {
  search();
  if
  :: flaws <= TOLERATED && !HAD_GONE_FURTHER ->
     /* Nothing that was answered is left out without a word. */
     assert((page[last].chain & PROMISED) == PROMISED);
     copy_head()
  :: else ->
     /* One lost disk needs no operator, and neither do two after a clean end. */
     assert(wipes > 1 && !told_clean_end);
     told_chain = told_chain & page[last].chain;
#ifdef WITHOUT_LEAVING_THE_DISKS_ALONE
     copy_head();
#endif
     highest = highest + RESERVED_EPOCHS
  fi;
  after_search = true;
  open_epoch()
}

inline store(on) {
  put(last, on);
  acks = acks | BIT(on);
  reserved = (ON_THREE && !page[last].opening && reserve_on_three > reserved -> reserve_on_three : reserved)
}

inline commit() {
  if
  :: !page[last].opening ->
     /* No epoch and no run number is used twice, unless an old disk has gone unseen. */
     assert(IS_OPEN || has_old_disk || page[last].epoch > told_epoch);
     assert(!starts_run || page[last].last_run > told_run);
     told_epoch = page[last].epoch;
     told_run = (starts_run -> page[last].last_run : told_run);
     told_chain = page[last].chain;
     told_clean_end = page[last].clean_end;
     may_stamp = blank_before
  :: else
  fi;
  after_search = false;
  committed = last
}

inline wipe(which) {
  newest[which] = NO_PAGE;
  top_epoch[which] = 0;
  stamped = stamped & ~BIT(which);
  blank_before = blank_before & ~BIT(which);
  may_stamp = may_stamp & ~BIT(which);
  wipes++
}

inline roll_back(which) {
  newest[which] = 0;
  top_epoch[which] = 1;
  stamped = stamped | BIT(which);
  has_old_disk = true;
  wipes++
}

#ifdef WITHOUT_BOOKMARKING_ONLY_COMMITS
#define ORDERS last
#else
#define ORDERS committed
#endif
#define HAS_NEWS(disk) (leading && newest[disk] != NO_PAGE && NEWER(newest[disk], bookmarked[disk]))

inline lose_power() {
  leading = false;
  after_search = false;
  last = 0;
  committed = 0;
  acks = 0;
  reserved = 0;
  reserve_on_three = 0;
  blank_before = 0;
  may_stamp = 0;
  waits = false;
  starts_run = false
}

active proctype cluster() {
  do
  :: d_step { !leading && terms < TERMS && pages < PAGES -> start_cold() }
  :: d_step { leading && terms < TERMS && pages < PAGES -> take_over() }
  :: d_step { MAY_BEGIN_PAGE -> begin_page() }
#ifdef RUNS
  :: d_step { MAY_BEGIN_PAGE && IS_OPEN && MAY_START_RUN -> begin_page(); page[last].last_run++; starts_run = true }
#endif
#ifdef ENDS
  :: d_step { MAY_BEGIN_PAGE && IS_OPEN ->
              begin_page(); page[last].ending = true; page[last].clean_end = IS_ANNOUNCED; waits = true }
#endif
  :: d_step { leading && !(acks & BIT(0)) -> store(0) }
  :: d_step { leading && !(acks & BIT(1)) -> store(1) }
  :: d_step { leading && !(acks & BIT(2)) -> store(2) }
  :: d_step { leading && committed != last && IS_WRITTEN -> commit() }
  :: d_step { leading && STAMPABLE & ~stamped -> stamped = stamped | STAMPABLE }
#ifdef WITHOUT_HOLDING_BACK_REPAIR
  :: d_step { newest[0] == NO_PAGE -> put(newest[2], 0) }
#endif
  :: d_step { wipes < WIPES && (top_epoch[0] || stamped & BIT(0)) -> wipe(0) }
  :: d_step { wipes < WIPES && (top_epoch[1] || stamped & BIT(1)) -> wipe(1) }
#ifdef OLD
  :: d_step { wipes < WIPES && newest[0] != 0 -> roll_back(0) }
  :: d_step { wipes < WIPES && newest[1] != 0 -> roll_back(1) }
  :: d_step { HAS_NEWS(0) -> bookmarked[0] = newest[0] }
  :: d_step { HAS_NEWS(1) -> bookmarked[1] = newest[1] }
  :: d_step { leading && IS_OPEN && bookmarked_commit != ORDERS -> bookmarked_commit = ORDERS }
#endif
  :: d_step { leading -> lose_power() }
  od
}
