#include "archiver/archiver_node.h"

#include <spdlog/spdlog.h>

#include "archiver/dealt_work.h"
#include "archiver/folder_watch.h"
#include "archiver/scrubber.h"

namespace pluck {
namespace {

constexpr Duration tick = 100ms;
/// It outlasts the leader's pause before the next attempt.
constexpr Duration failure_alarm_length = 15s;
constexpr Duration damage_alarm_length = 10min;
constexpr Duration most_patience = 10min;

std::string name_of(VolumeId volume) {
  return is_dump_volume(number_of(volume))
             ? fmt::format("a dump of run {}", run_of(volume))
             : fmt::format("volume {} of run {}", number_of(volume), run_of(volume));
}

class ArchiverNode final : public Machine {
 public:
  ArchiverNode(World& world, ArchiveWork& work, const Config& config, const Node& self,
               ArchiveScrubber* scrubber)
      : world_(world),
        work_(work),
        config_(config),
        self_(self),
        scrubber_(scrubber),
        exchange_(world, work, config, self),
        folders_(work, config, orders_) {}

  void on_close(Peer peer) override { exchange_.on_close(peer); }

  bool on_message(Peer peer, const Message& message) override {
    return dispatch<ArchiveOrders, AskReport>(message, [&](auto body) { handle(peer, std::move(body)); }) ||
           exchange_.on_message(peer, message);
  }

  Instant step() override {
    folders_.step(world_.now());
    exchange_.step();
    for (auto& [volume, job] : jobs_) {
      if (const std::optional<TaskResult> result = job.task ? poll(job) : std::nullopt) {
        finish(job, *result);
      }
    }
    exchange_.step();
    if (scrubber_ != nullptr) {
      for (const std::string& note : scrubber_->step(world_.now(), orders_, folders_.is_fit())) {
        raise(damage_, note, damage_alarm_length);
      }
    }
    return world_.now() + tick;
  }

 private:
  struct Job {
    ArchiveJob::Kind kind = ArchiveJob::Kind::volume;
    ArchiveOutcome outcome;
    std::unique_ptr<ArchiveWork::Task> task;  ///< Null once it has ended.
    std::unique_ptr<DealtWork> dealt;         ///< While the task waits for that.
    Instant heard_at;
  };
  struct Trouble {
    std::string text;
    Instant until;
  };

  void handle(Peer peer, ArchiveOrders orders) {
    const bool is_same_era = orders.as_of.era == orders_.as_of.era;
    if (is_same_era && orders.as_of.place.epoch < orders_.as_of.place.epoch) {
      return;
    }
    if (!is_same_era || orders.folders != orders_.folders) {
      jobs_.clear();
    }
    const bool is_new_leader = std::exchange(leader_, peer) != peer;
    orders_ = std::move(orders);
    // A new leader must first hear what is under way.
    if (!is_new_leader) {
      take_jobs();
    }
    tell_leader();
  }

  void take_jobs() {
    std::map<VolumeId, Job> earlier = std::exchange(jobs_, {});
    for (const ArchiveJob& order : orders_.jobs) {
      const auto same = earlier.find(order.volume.id);
      const bool goes_on = same != earlier.end() && same->second.kind == order.kind &&
                           (same->second.task || same->second.outcome.attempt == order.attempt);
      Job& job = jobs_[order.volume.id] = goes_on ? std::move(same->second)
                                                  : Job{order.kind,
                                                        {order.volume.id},
                                                        work_.start({orders_.folders, FillVolume{order}}),
                                                        nullptr,
                                                        world_.now()};
      job.outcome.attempt = order.attempt;
    }
  }

  void tell_leader() {
    const TaskResult look = folders_.last();
    ArchiverState state{.is_fit = folders_.is_fit(), .trouble = look.error};
    if (orders_.mark) {
      state.marked = look.marks;
    } else if (state.is_fit) {
      state.marked = orders_.folders;
    }
    for (const auto& [volume, job] : jobs_) {
      state.outcomes.push_back(job.outcome);
    }
    world_.send(leader_.value(), state);
  }

  void handle(Peer peer, AskReport /*ask*/) {
    const TaskResult look = folders_.last();
    Report report{.ready = folders_.has_looked(),
                  .clock = world_.clock(),
                  .metrics = {{"fit", folders_.is_fit() ? 1.0 : 0.0},
                              {"volumes_total", static_cast<double>(volumes_)},
                              {"failures_total", static_cast<double>(failures_)},
                              {"written_bytes_total", static_cast<double>(exchange_.written_bytes())}}};
    if (look.room) {
      report.metrics.push_back({"free_bytes", static_cast<double>(*look.room)});
    }
    if (look.error || world_.now() < failure_.until) {
      report.alarms.push_back(look.error.value_or(failure_.text));
    }
    if (world_.now() < damage_.until) {
      report.alarms.push_back(damage_.text);
    }
    if (const auto fault = scrubber_ != nullptr ? scrubber_->alarm() : std::nullopt) {
      report.alarms.push_back(*fault);
    }
    world_.send(peer, report);
  }

  std::optional<TaskResult> poll(Job& job) {
    while (std::optional<TaskNews> news = job.task->next_news()) {
      job.heard_at = world_.now();
      if (auto* result = std::get_if<TaskResult>(&*news)) {
        return std::move(*result);
      }
      deal_if<WriteShare>(job, *news);
      deal_if<SeeFiles>(job, *news);
    }
    if (job.dealt) {
      job.heard_at = world_.now();
      if (const std::optional<TaskResult> answer = job.dealt->poll()) {
        job.task->answer(*answer);
        job.dealt.reset();
      }
    }
    if (world_.now() < job.heard_at + patience_) {
      return std::nullopt;
    }
    // A folder that is only slow must get its time in the end.
    const Duration waited = std::exchange(patience_, std::min(2 * patience_, most_patience));
    return TaskResult{.error = fmt::format("a folder has not answered for {:g} s", seconds(waited))};
  }

  template <class Question>
  void deal_if(Job& job, const TaskNews& news) {
    if (const auto* question = std::get_if<Question>(&news)) {
      job.dealt = std::make_unique<DealtWork>(exchange_, config_, self_, orders_);
      job.dealt->begin(*question);
    }
  }

  void finish(Job& job, const TaskResult& result) {
    job.task.reset();
    job.dealt.reset();
    job.outcome.state = result.error ? ArchiveOutcome::State::failed : ArchiveOutcome::State::done;
    job.outcome.verified = result.verified;
    if (result.error) {
      ++failures_;
      raise(failure_,
            fmt::format("its last try to archive {} failed: {}", name_of(job.outcome.volume), *result.error),
            failure_alarm_length);
    } else {
      ++volumes_;
      failure_ = {};
      patience_ = std::max(patience_ * 3 / 4, archive_patience);
    }
    for (const std::string& note : result.mended) {
      raise(damage_, note, damage_alarm_length);
    }
    tell_leader();
  }

  void raise(Trouble& trouble, std::string text, Duration length) {
    if (text != trouble.text) {
      spdlog::warn("{}", text);
    }
    trouble = {std::move(text), world_.now() + length};
  }

  World& world_;
  ArchiveWork& work_;
  const Config& config_;
  const Node& self_;
  ArchiveScrubber* scrubber_;  ///< Null where the folders are not real.
  std::optional<Peer> leader_;
  ArchiveOrders orders_;
  TaskExchange exchange_;
  FolderWatch folders_;
  std::map<VolumeId, Job> jobs_;
  Duration patience_ = archive_patience;
  Trouble failure_;
  Trouble damage_;
  uint64_t volumes_ = 0;
  uint64_t failures_ = 0;
};

}  // namespace

std::unique_ptr<Machine> make_archiver_node(World& world, ArchiveWork& work, const Config& config,
                                            const Node& self, ArchiveScrubber* scrubber) {
  return std::make_unique<ArchiverNode>(world, work, config, self, scrubber);
}

}  // namespace pluck
