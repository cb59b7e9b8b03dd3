// Decides when to stop waiting for a link, and what is wrong with it.
//
// Only time that the readout node has spent watching counts against a link, and it is measured on the steady
// clock. A node that was paused, perhaps together with its link process, or that has just started, gives the
// link its full time to show progress.
#pragma once

#include "core/config.h"
#include "format/link_trouble.h"
#include "ring/ring.h"

namespace pluck {

class LinkWatch {
 public:
  LinkWatch(const Config& config, Range<Duration> trustable);

  /// The clocks were read before this call reads the ring.
  void observe(const Ring& ring, Instant now, DetectorTime clock);

  bool is_stalled() const { return silent_for_ >= link_wait_; }
  /// Whether its latest samples were written, as far as can be told yet.
  bool is_writing() const { return !is_stalled() && !has_gone_back_with_host(); }
  /// Earlier samples that the link has not written are not waited for. That ends when the link resumes,
  /// since one that lags has all of them still to send.
  SampleIndex given_up() const { return given_up_; }
  /// Call it when a leader is about to be told the progress.
  void note_telling(const Ring& ring, Epoch leader);
  /// As of the last look. Nothing for a link that is well and on time.
  std::optional<LinkProgress> progress(LinkId link) const;

  /// When observe() must be called again for a stall to be found in time.
  Instant next_look() const;

 private:
  /// A stretch of time in which one of the link's counts keeps rising.
  class Rise {
   public:
    /// It ends when the count has stood still for `longest_rest`.
    explicit Rise(Duration longest_rest) : longest_rest_(longest_rest) {}

    void observe(uint64_t count, Instant last_look, Instant now);
    bool is_rising(Instant now) const;
    Duration lasted(Instant now) const { return now - began_; }

   private:
    Duration longest_rest_;
    std::optional<uint64_t> count_;
    Instant began_;
    std::optional<Instant> rose_at_;
  };

  Duration look_interval() const { return link_wait_ / 8; }
  bool is_too_far_behind() const { return far_behind_for_ >= link_wait_; }
  bool has_gone_back_with_host() const;
  void note_start(const Ring& ring, SampleIndex written, Instant now, DetectorTime clock);
  void note_wait_for_used_times(SampleIndex written, Instant now, DetectorTime clock);
  void remember_if_long(SampleRange gap);
  uint64_t without_leaps(uint64_t lost, Duration since_last_look);
  LinkProgress diagnose_stall() const;
  LinkProgress diagnose_flow() const;

  Geometry geometry_;
  Duration buffer_;
  Duration link_wait_;
  Duration longest_lag_;
  Range<Duration> trustable_;  ///< As in RingLayout.
  SampleIndex written_{-1};
  SampleIndex given_up_;
  Instant last_look_;
  Duration overdue_{};  ///< How far `written_` was behind the clock.
  Duration silent_for_{};
  Duration behind_for_{};
  Duration far_behind_for_{};
  Rise early_;    ///< Samples dropped for being ahead of the clock.
  Rise dropped_;  ///< Samples dropped for their timestamps, whatever the cause.
  Rise lost_;
  std::optional<Instant> empty_since_;  ///< While the link has never written.
  bool has_told_of_stall_ = false;
  SampleRange missed_start_;  ///< What was due from then until its first sample.
  Instant moved_at_;          ///< The last look that found `written_` further on.
  Duration overdue_at_move_{};
  uint64_t waited_ = 0;       ///< The samples' worth of time for which it has waited after steps back.
  SampleIndex waited_until_;  ///< Where it went on after the last.
  bool has_untold_wait_ = false;
  std::optional<uint64_t> ring_lost_;  ///< The ring's count at the last look.
  uint64_t leapt_ = 0;                 ///< Of those, the timestamps that stood for no real time.
  Duration real_lag_{};                ///< `overdue_`, less a step that the host's clock has just made.
  Instant reported_until_;             ///< When the sample before `written_` was due.
  Range<uint64_t> losses_;             ///< As in LinkProgress.
  std::optional<uint64_t> told_losses_;
  bool has_new_losses_ = false;  ///< Whether the leader that was told last had not heard of all before.
  bool is_scattered_ = false;
  std::vector<SampleRange> told_gaps_;     ///< As in LinkProgress.
  std::vector<Range<Instant>> long_gaps_;  ///< The last few that were told.
  std::vector<Range<Instant>> retold_;     ///< Those that earlier leaders were told of.
  Instant retold_until_;
  Epoch told_leader_;
  SampleIndex lost_until_;
  Duration dropped_offset_{};
  int64_t dropped_count_offset_ = 0;
  Doubt doubt_ = Doubt::none;  ///< Why they are dropped.
  Duration doubt_lasted_{};
};

}  // namespace pluck
