#include "trigger/shard/shard_seats.h"

namespace pluck {
namespace {

/// Each report may cost the sequencer a step.
constexpr Duration report_interval = 1ms;

/// So that the questions to builders do not grow with the number of shards.
void reserve_others_builders(const Config& config, const ShardBlock& block, BuilderWatch& builders) {
  const ReadoutGroups groups(config);
  for (uint32_t group = 0; group < groups.size(); ++group) {
    if (!std::ranges::binary_search(block.groups, group)) {
      for (const uint32_t builder : groups[group].builders) {
        builders.keep_in_reserve(builder);
      }
    }
  }
}

}  // namespace

ShardSeat::ShardSeat(World& world, const Config& config, BuilderWatch& builders, const ShardBlock& block,
                     std::unique_ptr<Branch> branch, StepMeter::ProcessorTime processor_time)
    : config_(config),
      block_(block),
      branch_(std::move(branch)),
      world_(is_inline() ? world : branch_->world()),
      processor_time_(std::move(processor_time)),
      builders_(is_inline() ? &builders : nullptr) {
  if (!is_inline()) {
    branch_->start(*this);
  }
}

ShardSeat::~ShardSeat() {
  if (!is_inline()) {
    branch_->stop();
  }
}

void ShardSeat::run_in_seat(Branch::Work work) {
  if (is_inline()) {
    work();
  } else {
    branch_->post(std::move(work));
  }
}

bool ShardSeat::connect() {
  run_in_seat([this] {
    bool are_open = true;
    for (const uint32_t readout : block_.readouts) {
      const Node& node = config_.nodes_of(Role::readout)[readout];
      world_.dial(node.id);
      are_open = are_open && world_.is_open(peer_of(node));
    }
    if (builders_ == nullptr) {
      builders_ = &own_builders_.emplace(world_, config_);
      reserve_others_builders(config_, block_, *builders_);
    }
    is_connected_ = are_open && builders_->any_answers();
  });
  return is_connected_;
}

void ShardSeat::begin(Epoch epoch) {
  PLUCK_CHECK(!std::exchange(epoch_, epoch));
  connect();
  run_in_seat([this, epoch] {
    shard_ = std::make_unique<Shard>(world_, config_, *builders_, block_, epoch);
    shards_epoch_ = epoch;
  });
}

void ShardSeat::end() {
  epoch_.reset();
  reports_.clear();
  run_in_seat([this] { shard_.reset(); });
}

void ShardSeat::send(ShardOrders orders) {
  run_in_seat([this, orders = std::move(orders)]() mutable { shard_->on_orders(std::move(orders)); });
}

std::optional<ShardReport> ShardSeat::take_report() {
  if (is_inline()) {
    return shard_->take_report();
  }
  std::optional<ShardReport> report;
  if (!reports_.empty()) {
    report = std::move(reports_.front());
    reports_.pop_front();
  }
  return report;
}

std::optional<uint32_t> ShardSeat::watched_builder(Peer peer) const {
  return own_builders_ ? index_of(peer, own_builders_->nodes()) : std::nullopt;
}

void ShardSeat::on_open(Peer peer) {
  if (const auto builder = watched_builder(peer)) {
    builders_->on_open(*builder);
  } else if (shard_ != nullptr) {
    shard_->on_open(peer);
  }
}

void ShardSeat::on_close(Peer peer) {
  if (const auto builder = watched_builder(peer)) {
    builders_->on_close(*builder);
  }
  if (shard_ != nullptr) {
    shard_->on_close(peer);
  }
}

/// Answers to an earlier shard may come while there is none.
bool ShardSeat::on_message(Peer peer, const Message& message) {
  if (!is_inline()) {
    meter_.on_wake(world_);
  }
  if (const auto builder = watched_builder(peer); builder && message.kind == BuilderState::kind) {
    return dispatch<BuilderState>(
        message, [&](BuilderState state) { builders_->on_state(*builder, std::move(state)); });
  }
  return shard_ == nullptr || shard_->on_message(peer, message);
}

Instant ShardSeat::step() {
  if (is_inline()) {
    return shard_->step();
  }
  meter_.on_wake(world_);
  if (!step_meter_) {
    step_meter_.emplace(processor_time_, world_.now());
  }
  Instant due = own_builders_ ? own_builders_->step() : never;
  if (shard_ != nullptr) {
    due = std::min(due, shard_->step());
    const Instant now = world_.now();
    step_meter_->on_round(now);
    if (now < next_report_) {
      due = std::min(due, next_report_);
    } else if (std::optional<ShardReport> report = shard_->take_report()) {
      next_report_ = now + report_interval;
      branch_->post_back([this, epoch = shards_epoch_, report = std::move(*report),
                          forbearance = step_meter_->forbearance(now)]() mutable {
        forbearance_ = forbearance;
        if (epoch == epoch_) {
          reports_.push_back(std::move(report));
        }
      });
    }
  }
  meter_.on_sleep(world_.now(), due);
  return due;
}

ShardSeats::ShardSeats(World& world, const Config& config, BuilderWatch& builders, uint32_t most_threads,
                       const StepMeter::ProcessorTime& processor_time)
    : layout_(config, most_threads) {
  std::vector<std::unique_ptr<Branch>> branches(layout_.size());
  for (uint32_t shard = 0; most_threads > 0 && shard < layout_.size(); ++shard) {
    branches[shard] = world.branch("shard");
  }
  if (std::ranges::any_of(branches, std::logical_not{})) {
    layout_ = ShardLayout(config, 1);
    branches = std::vector<std::unique_ptr<Branch>>(1);
  }
  for (uint32_t shard = 0; shard < layout_.size(); ++shard) {
    seats_.emplace_back(world, config, builders, layout_[shard], std::move(branches[shard]), processor_time);
  }
}

bool ShardSeats::connect() {
  return std::ranges::count_if(seats_, &ShardSeat::connect) == std::ssize(seats_);
}

Forbearance ShardSeats::forbearance(Forbearance nodes, Instant now) const {
  for (const ShardSeat& seat : seats_) {
    nodes = seat.forbearance().at(now) > nodes.at(now) ? seat.forbearance() : nodes;
  }
  return nodes;
}

void ShardSeats::on_open(Peer peer) {
  if (seats_.front().is_inline()) {
    seats_.front().on_open(peer);
  }
}

void ShardSeats::on_close(Peer peer) {
  if (seats_.front().is_inline()) {
    seats_.front().on_close(peer);
  }
}

bool ShardSeats::on_message(Peer peer, const Message& message) {
  return seats_.front().is_inline() && seats_.front().on_message(peer, message);
}

}  // namespace pluck
