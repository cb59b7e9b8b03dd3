#include "sim/changes.h"

#include "client/restart_order.h"
#include "config/in_force.h"
#include "config/live_keys.h"
#include "sim/havoc.h"
#include "sim/workload.h"

namespace pluck::sim {
namespace {

/// The simulator's configurations have no text to take these from.
std::vector<Setting> settings_in(const Config& config) {
  const auto sum = [](const auto& value) { return checksum(encode(value, stored_version).view()); };
  return {{"admission.max_wait_s", sum(config.max_wait)},
          {"admission.shares.beam", sum(config.shares.empty())},
          {"archive.volume_s", sum(config.archive.volume_length)},
          {"cluster.credit_bytes", sum(config.credit_bytes)},
          {std::string(format_key), sum(format_of(config))},
          {std::string(quota_key), sum(config.storage_quota_bytes)}};
}

/// Asks the trigger nodes what is in force, again and again.
class Inquirer final : public Machine {
 public:
  Inquirer(SimNetwork& network, const Config& config, std::function<void(const KnownConfiguration&)> hear)
      : world_(network.start(network.add_client("supervisors"))), config_(config), hear_(std::move(hear)) {
    world_.run(*this);
  }
  Inquirer(const Inquirer&) = delete;
  Inquirer& operator=(const Inquirer&) = delete;
  ~Inquirer() override { world_.crash(); }

  bool on_message(Peer /*peer*/, const Message& message) override {
    return dispatch<KnownConfiguration>(message, [&](const KnownConfiguration& known) {
      if (known.is_logged) {
        hear_(known);
      }
    });
  }

  Instant step() override {
    if (world_.now() >= due_) {
      due_ = world_.now() + 20ms;
      for (const Node& node : config_.nodes_of(Role::trigger)) {
        world_.dial(node.id);
        world_.send(peer_of(node), AskConfiguration{shape_});
      }
    }
    return due_;
  }

 private:
  SimWorld& world_;
  const Config& config_;
  Checksum shape_ = shape_of(config_);
  std::function<void(const KnownConfiguration&)> hear_;
  Instant due_;
};

/// The operator's edits, and the hosts' copies.
class Edits {
 public:
  explicit Edits(Trial& trial)
      : trial_(trial),
        random_(trial.loop.random()),
        inquirer_(trial.cluster.network, trial.config, std::bind_front(&Edits::hear, this)) {
    in_force_.standing = Standing::in_force;
    files_[checksum_of(in_force_.source)] = in_force_;
    for (const Node& node : trial.config.nodes) {
      trial.cluster.copies[node.host] = std::make_shared<Config>(in_force_);
    }
  }

  /// As last heard, perhaps from a leader that was deposed.
  const Config& in_force() const { return in_force_; }

  void apply() {
    const Config& first = trial_.config;
    Config next = in_force_;
    // Mostly few at once, so that no key's restarts cover for another's.
    const auto may_change = [this](auto& setting, auto value) {
      setting = random_.chance(0.4) ? value : setting;
    };
    may_change(next.max_wait, first.max_wait * random_.one_of({1, 2, 3}));
    may_change(next.shares, next.shares.empty() ? first.shares : std::vector<TypeShare>{});
    may_change(next.credit_bytes, random_.one_of<uint64_t>({0, 16U << 10, 256U << 10}));
    may_change(next.storage_quota_bytes, 2 * next.storage_quota_bytes);
    may_change(next.archive.volume_length, random_.spread(50ms, 3s));
    next.source.text = fmt::format("# {}\n", files_.size());
    if (format_of(next) == newest_version || random_.chance(0.5)) {
      next.source.text += fmt::format("[cluster]\nformat = {}\n", newest_version);
    }
    files_[checksum_of(next.source)] = next;
    trial_.command(Reconfigure{checksum_of(in_force_.source), configured_by(next)});
  }

 private:
  void hear(const KnownConfiguration& known) {
    const auto file = files_.find(checksum_of(known.source));
    if (!trial_.findings.require(file != files_.end(), "configuration", "a leader tells of an unknown one")) {
      return;
    }
    const auto taken_up_by = [&](const Config& own) {
      Config config = file->second;
      config.format = format_after(known, own);
      return config;
    };
    in_force_ = taken_up_by(in_force_);
    trial_.findings.require(format_of(in_force_) <= trial_.ledger.state().version, "format",
                            "a leader tells hosts of format {} before the log has it", format_of(in_force_));
    std::shared_ptr<const Config>& copy = trial_.cluster.copies.at(random_.pick(trial_.config.nodes).host);
    if (checksum_of(copy->source) != file->first) {
      copy = std::make_shared<Config>(taken_up_by(*copy));
    }
  }

  Trial& trial_;
  SimRandom& random_;
  Config in_force_ = trial_.config;
  std::map<Checksum, Config> files_;
  Inquirer inquirer_;
};

/// `pluck restart`, repeated for as long as it exists.
class Restarts {
 public:
  Restarts(Trial& trial, const Edits& edits)
      : trial_(trial),
        edits_(edits),
        world_(trial.cluster.network.start(trial.cluster.network.add_client("restart"))),
        poll_(world_, trial.config),
        handover_(trial.cluster.network, trial.config) {
    world_.run(poll_);
    world_.post_after(1ms, [this] { look(); });
  }
  Restarts(const Restarts&) = delete;
  Restarts& operator=(const Restarts&) = delete;
  ~Restarts() { world_.crash(); }

  bool is_done() const { return awaited_ == nullptr && find_stale().empty(); }

 private:
  std::vector<StaleNode> find_stale() const {
    const std::vector<Setting> wanted = settings_in(edits_.in_force());
    std::vector<StaleNode> stale;
    for (const Node& node : trial_.config.nodes) {
      const auto lacks = [&](const Config& config) {
        return !stale_keys(node.role, settings_in(config), wanted).empty();
      };
      if (lacks(trial_.cluster.config_of(node))) {
        stale.push_back({&node, lacks(*trial_.cluster.copies.at(node.host))});
      }
    }
    return stale;
  }

  void look() {
    if (poll_.finished() && (!is_handing_over_ || handover_.result())) {
      if (std::exchange(has_polled_, true) && !std::exchange(is_handing_over_, false)) {
        act(poll_.result());
      }
      poll_.start(StatusDetail::brief, [this](const Node& node) { return !awaited_ || &node == awaited_; });
    }
    world_.post_after(20ms, [this] { look(); });
  }

  void act(const ClusterStatus& status) {
    if (awaited_ != nullptr) {
      const std::optional<Report>& report = status.reports.at(awaited_->id.value);
      awaited_ = report && (report->ready || !was_ready_) ? nullptr : awaited_;
      return;
    }
    std::vector<StaleNode> stale = find_stale();
    std::erase_if(stale, [&](const StaleNode& one) { return !status.reports.at(one.node->id.value); });
    const RestartStep step = stale.empty() ? RestartStep{} : next_restart_step(trial_.config, status, stale);
    if (step.successor != nullptr) {
      handover_.start(step.successor->index);
      is_handing_over_ = true;
    } else if (step.node != nullptr && trial_.cluster.is_running(*step.node)) {
      awaited_ = step.node;
      was_ready_ = status.reports.at(awaited_->id.value)->ready;
      trial_.faults.crash(*awaited_, trial_.loop.random().between(20ms, 250ms));
    }
  }

  Trial& trial_;
  const Edits& edits_;
  SimWorld& world_;
  StatusPoll poll_;
  HandoverCommand handover_;
  bool has_polled_ = false;
  bool is_handing_over_ = false;
  const Node* awaited_ = nullptr;
  bool was_ready_ = false;
};

/// It goes by what each role's code reads, and not by the product's table of that.
void require_in_use(Trial& trial, const Config& wanted) {
  for (const Node& node : trial.config.nodes) {
    const Config& own = trial.cluster.config_of(node);
    const bool has_quota = own.storage_quota_bytes == wanted.storage_quota_bytes;
    const bool has_its_own = node.role == Role::trigger
                                 ? has_quota && own.max_wait == wanted.max_wait &&
                                       own.shares.size() == wanted.shares.size() &&
                                       own.archive.volume_length == wanted.archive.volume_length
                             : node.role == Role::builder ? own.credit_bytes == wanted.credit_bytes
                                                          : node.role != Role::storage || has_quota;
    const bool speaks_it =
        node.role == Role::link || trial.cluster.network.spoken(node.id) == trial.ledger.state().version;
    trial.findings.require(has_its_own && speaks_it, "configuration", "{} is stale after a restart",
                           node.name);
  }
}

void finish_restart(Trial& trial, const Edits& edits, const Restarts& restarts) {
  trial.await("the answer to `pluck apply`", [&] { return trial.answers.open_commands() == 0; });
  trial.run_for(200ms);  // For the leader's word on it.
  if (trial.await("the restart", [&] { return restarts.is_done(); }, 60s)) {
    require_in_use(trial, edits.in_force());
  }
}

}  // namespace

Config changing_config(Config config, SimRandom& random) {
  config.format = random.one_of({oldest_spoken_version, newest_version});
  config.shares = {{"beam", 0.25}};
  config.storage_quota_bytes = random.chance(0.3) ? uint64_t{1} << 30 : 0;
  return config;
}

void run_changes_in_havoc(Trial& trial) {
  SimRandom& random = trial.loop.random();
  trial.begin();
  Edits edits(trial);
  {
    const Workload workload(trial, random_traffic(random, trial.config.detector));
    const Restarts one(trial, edits);
    const std::unique_ptr<Restarts> rival =
        random.chance(0.3) ? std::make_unique<Restarts>(trial, edits) : nullptr;
    const Havoc havoc(trial);
    for (int applies = random.one_of({1, 3, 6}); applies > 0; --applies) {
      edits.apply();
      trial.run_for(random.spread(10ms, 4s));
    }
    trial.run_for(random.between(1s, 3s));
  }
  trial.settle();
  finish_restart(trial, edits, Restarts(trial, edits));
  trial.settle();
}

void run_calm_changes(Trial& trial) {
  trial.begin();
  trial.run_for(trial.config.buffer);
  Edits edits(trial);
  {
    const Workload workload(trial, {.every = trial.loop.random().spread(10ms, 100ms), .retry = 0.05});
    Lifetime looking_back;
    std::function<void()> look_back = [&] {
      trial.submit({.key = fmt::format("old at {}", trial.loop.elapsed().count()),
                    .t = trial.loop.clock() - trial.config.buffer * 4 / 5,
                    .after = 1ms,
                    .selector = AllModules{}});
      trial.loop.after(50ms, looking_back.guard([&] { look_back(); }));
    };
    look_back();
    edits.apply();
    finish_restart(trial, edits, Restarts(trial, edits));
  }
  trial.settle();
  for (const Sender& sender : trial.senders) {
    for (const Attempt& attempt : sender.attempts()) {
      const Duration wait = attempt.heard_at - attempt.sent_at;
      if (!trial.findings.require(attempt.complete == true && wait <= 1s, "carries on",
                                  "{}, sent at {:.3f}, is {} after {:.3f} s in a restart",
                                  attempt.decision.key, seconds(attempt.sent_at),
                                  attempt.refusal            ? "refused"
                                  : attempt.complete == true ? "saved"
                                                             : "incomplete",
                                  seconds(wait))) {
        return;
      }
    }
  }
}

}  // namespace pluck::sim
