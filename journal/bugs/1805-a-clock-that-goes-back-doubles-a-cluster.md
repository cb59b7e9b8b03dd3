# A clock that goes back can give a cluster two records

Status: open

**Found by** the model that wrote the self-trigger, by reasoning. It has not been shown.

**Cause.** A finder whose clock goes back covers some times twice. A self-trigger that was running keeps the first cover, and one that starts then may get the second. Their clusters for those times differ, and so do the keys.

**What was tried.** In the simulator, all data hosts went back by 3 s and by 40 s while a self-trigger restarted. The search went on, after 37 s of unsearched time in the second case. The checker assumes one cover of each time, so it could not judge the records.

**What a fix needs.** The terms would have to name the cover that counts, and the checker would have to follow a clock's steps.
