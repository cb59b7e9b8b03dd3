#pragma once

#include "client/finders.h"
#include "client/hit_batch.h"
#include "core/limit.h"
#include "core/silence.h"

namespace pluck {

/// While so many hits, slices and unsearched entries have not been taken, no finder is asked for more.
inline constexpr Limit most_untaken_findings{"most_untaken_findings", 1U << 18};

/// Gathers the finders' slices, each once and in its finder's order. It asks for a slice by its name, so it
/// misses none when a connection breaks or a finder starts again. HitFollower runs one on a thread of its
/// own.
class HitCollector final : public Machine {
 public:
  /// Fails with the cause if the request is not possible. `world` and `config` must outlive it.
  static Result<std::unique_ptr<HitCollector>> start(World& world, const Config& config, HitRequest request);

  /// Whether take() would tell anything new.
  bool has_news() const { return has_news_; }
  /// Call step() afterwards.
  HitBatch take();
  /// It is set once waiting will not help.
  const std::optional<Error>& error() const { return error_; }
  /// Whether all finders are silent, and none has ever answered.
  bool reaches_nobody() const;

  void on_open(Peer peer) override;
  void on_close(Peer peer) override;
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  struct Line {
    const Node* finder = nullptr;
    RangeSet<LinkId> links;
    std::optional<SliceName> next;
    std::optional<DetectorTime> reached;  ///< The end of its last slice, or else the request's beginning.
    Silence silence;
    bool is_asked = false;
    bool is_silent = false;
  };

  HitCollector(World& world, const Config& config, HitRequest request)
      : world_(world), patience_(patience_with_finders(config)), request_(std::move(request)) {}

  void add(Line& line, SliceName name, const HitSlice& slice);
  void add_unsearched(const Line& line, const Unsearched& entry);
  void ask(Line& line, Instant now);
  bool is_done(const Line& line) const;
  bool is_full() const;
  TimeRange wanted() const;

  World& world_;
  Duration patience_;
  HitRequest request_;
  std::map<Peer, Line> lines_;
  HitBatch batch_;
  DetectorTime started_at_ = world_.clock();
  DetectorTime watermark_;
  std::optional<Error> error_;
  bool has_news_ = false;
  Instant next_watch_;
  bool has_lines_to_ask_ = true;
};

}  // namespace pluck
