#include "trigger/election/standby.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "core/wording.h"
#include "log/reserve.h"
#include "trigger/commit/late_witnesses.h"
#include "trigger/model/lead_timers.h"

namespace pluck {
namespace {

constexpr Duration read_interval = 40ms;
constexpr Duration close_read_interval = 3ms;
/// After etcd itself was away, the leader gets this long to write again.
constexpr Duration grace = 250ms;
/// The lost pages may have accepted a decision this far ahead. Once it is over, every one of theirs lies
/// before the salvage, where a retry ends in `unknown`.
constexpr Duration wait_before_salvage = max_lead + 250ms;
constexpr size_t max_named_hosts = 6;
constexpr size_t max_operators = 8;

}  // namespace

Standby::Standby(const TriggerContext& context, Knock knock, bool was_deposed, Forbearance forbearance)
    : context_(context),
      follower_(context.blobs, context.config, std::bind_front(&World::offload, &context.world)),
      relay_(context.world),
      challenge_(context, was_deposed),
      exit_watch_(context.world, std::move(knock), was_deposed),
      forbearance_(forbearance) {}

Instant Standby::step(bool goes_last) {
  goes_last_ = goes_last;
  relay_.step();
  const Instant knock_due = exit_watch_.step();
  return std::min(knock_due, call_etcd_if_due());
}

void Standby::on_close(const Node& colleague) {
  exit_watch_.on_close(colleague);
  if (exit_watch_.suspects()) {
    next_read_ = std::min(next_read_, context_.world.now());
  }
}

Instant Standby::call_etcd_if_due() {
  const Instant now = context_.world.now();
  const std::optional<Office> desired = claiming_ || mandate_ ? std::nullopt : next_claim();
  if (calling_ || mandate_) {
    return never;
  }
  if (desired && etcd_answers_) {
    claim(*desired);
  } else if (now >= next_read_) {
    calling_ = true;
    next_read_ = now + (now < closely_until_ || exit_watch_.suspects() ? close_read_interval : read_interval);
    context_.etcd.read(lifetime_.guard([this](const Register::Reply& reply) { observe(reply); }));
  }
  return calling_ ? never : next_read_;
}

void Standby::follow_closely(Instant until, std::optional<Epoch> yielded) {
  yielded_ = yielded;
  closely_until_ = until;
  next_read_ = std::min(next_read_, context_.world.now() + close_read_interval);
}

void Standby::observe(const Register::Reply& reply) {
  const Instant now = context_.world.now();
  calling_ = false;
  etcd_answers_ = reply.outcome == Register::Reply::Outcome::seen;
  if (!etcd_answers_) {
    changed_at_ = std::max(changed_at_, now + grace - takeover_delay);
    return;
  }
  const std::optional<Office> office = Office::parse(reply.value);
  const bool same_cluster = office && office_ && office->token == office_->token;
  if (same_cluster && std::pair(office->epoch, office->beat) < std::pair(office_->epoch, office_->beat)) {
    return;
  }
  if (!same_cluster) {
    context_.blobs.follow({});
  }
  if (!office || !office->run_clock) {
    run_clock_.reset();
  } else if (!run_clock_ || run_clock_->reading != *office->run_clock) {
    run_clock_ = {*office->run_clock, now, same_cluster ? std::optional(seen_at_) : std::nullopt};
  }
  seen_at_ = now;
  if (office) {
    exit_watch_.on_office(*office);
  }
  if (reply.value != value_) {
    value_ = reply.value;
    office_ = office;
    changed_at_ = now;
    end_search();
  }
}

void Standby::end_search() {
  context_.notes.stop_seeking();
  search_.reset();
  operators_searches_.clear();
  unknown_end_.reset();
}

SalvageState Standby::on_salvage(const AskSalvage& ask) {
  SalvageState state{.activity = activity()};
  // Beginning anew needs no page, and so need not wait for the nodes that some old page names.
  if (!etcd_answers_ || !search_ || search_->is_going_on() ||
      (!unknown_end_ && ask.choice.kind != SalvageChoice::Kind::empty)) {
    return state;
  }
  state.doubt = unknown_end_ ? std::optional(unknown_end_->cause) : std::nullopt;
  const auto asked = std::ranges::find(operators_searches_, ask.choice, &HeadSearch::choice);
  if (asked == operators_searches_.end() || !(*asked)->verdict()) {
    if (asked == operators_searches_.end() && operators_searches_.size() < max_operators) {
      operators_searches_.push_back(std::make_unique<HeadSearch>(context_, terms_, ask.choice));
    }
    return state;
  }
  const SalvagePlan& plan = state.plan.emplace((*asked)->verdict()->plan);
  if (plan.next_run && !plan.saves_unsaved) {
    state.wait = std::max(0ns, terms_.since + wait_before_salvage - context_.world.now());
  }
  if (ask.consent == plan.digest && !plan.obstacle && state.wait == 0ns) {
    spdlog::warn("salvaging on an operator's word");
    search_ = std::move(*asked);
    operators_searches_.clear();
    search_->go_on();
  }
  return state;
}

std::optional<Office> Standby::next_claim() {
  if (!office_) {
    return value_ == "" ? std::optional(Office{.token = context_.world.random()}) : std::nullopt;
  }
  Office desired = *office_;
  desired.holder = context_.self.index;
  desired.stalled = desired.loses_packets = false;
  desired.successor.reset();
  if (office_->epoch == Epoch{0} || (search_ && search_->is_going_on())) {
    return claim_after_search(desired);
  }
  const bool caught_up = follower_.advance_to(office_->head, context_.world.now());
  if (caught_up) {
    const PageHeader& head = follower_.ledger().header;
    context_.blobs.follow({.lineage = context_.notes.complete(office_->lineage.value_or(head.state.lineage)),
                           .as_of = {head.epoch, head.number},
                           .retired = head.state.retired});
  }
  const bool is_vacant = leader_has_failed(*office_);
  if (is_vacant && follower_.error() && follower_.error()->kind == Error::Kind::lost) {
    return claim_after_search(desired);
  }
  end_search();
  gone_.clear();
  const bool can_lead = is_vacant && context_.blobs.can_store(BlobKind::page);
  is_rereading_ = is_rereading_ && can_lead;
  if (!can_lead || !caught_up || must_reread()) {
    return std::nullopt;
  }
  ++desired.epoch;
  return desired;
}

bool Standby::must_reread() {
  is_rereading_ = !is_rereading_ && follower_.ledger().has_holes;
  if (is_rereading_) {
    follower_.forget();
    next_read_ = context_.world.now();
  }
  return is_rereading_;
}

std::optional<Office> Standby::claim_after_search(Office desired) {
  const Instant now = context_.world.now();
  if (!search_) {
    context_.notes.seek();
    terms_ = {office_->epoch == Epoch{0} ? std::nullopt : std::optional(office_->epoch), now};
  }
  if (!search_ || search_->is_spent()) {
    search_ = std::make_unique<HeadSearch>(context_, terms_, SalvageChoice{});
  }
  std::erase_if(operators_searches_, [this](const std::unique_ptr<HeadSearch>& search) {
    search->advance(gone_);
    return search->is_spent();
  });
  search_->advance(gone_);
  if (const std::optional<StartVerdict>& verdict = search_->verdict(); verdict && !search_->is_going_on()) {
    if (!verdict->doubt) {
      search_->go_on();
    } else if (!unknown_end_ || unknown_end_->cause != verdict->doubt->cause) {
      spdlog::error("the end of the log is unknown: {}", verdict->doubt->cause);
    }
    unknown_end_ = verdict->doubt;
  }
  const NextEra* const found = search_->found();
  if (found == nullptr || !follower_.advance_to(found->head, now) || must_reread()) {
    return std::nullopt;
  }
  desired.epoch = found->epoch;
  desired.head = found->head;
  desired.served_at.reset();
  desired.lineage = found->lineage;
  desired.bequest = found->bequest;
  desired.follows_down = search_->follows_down();
  return desired;
}

bool Standby::is_chosen_by(const Office& office) const {
  return office.successor == context_.self.index ||
         (yielded_ == office.epoch && context_.world.now() < closely_until_);
}

bool Standby::leader_has_failed(const Office& office) {
  const LogState& state = follower_.ledger().header.state;
  const Duration extra = forbearance_.at(context_.world.now()) + (goes_last_ ? takeover_delay : 0ms);
  // With no run open nothing is gained by haste. And while a cluster goes down, a takeover that is cut short
  // would hide the clean end of its log.
  const bool is_urgent = state.phase != RunPhase::stopped && state.ending == LogEnding::none;
  const Duration patience = is_urgent ? exit_watch_.patience().value_or(takeover_delay) : takeover_delay;
  const TriggerId accepted = trigger_id(state.run, state.counts.accepted);
  const bool is_challenged = challenge_.is_due(office, accepted, relay_.has_stranded_client(), extra);
  challenges_ = is_challenged ? std::optional(office.epoch) : std::nullopt;
  return is_challenged || is_chosen_by(office) ||
         (!office.successor && office.holder == context_.self.index) ||
         seen_at_ - changed_at_ >= patience + extra;
}

void Standby::claim(const Office& desired) {
  calling_ = true;
  claiming_ = true;
  // A claim whose answer was lost is made again, from this node's own office.
  if (!found_ || another_leads() || !office_ || office_->epoch == Epoch{0}) {
    found_ = office_.value_or(Office{});
    handed_from_ = office_ && is_chosen_by(*office_) ? std::optional(office_->epoch) : std::nullopt;
  }
  context_.etcd.swap(
      value_.value_or(""), desired.text(), lifetime_.guard([this, desired](Register::Reply reply) {
        claiming_ = false;
        if (reply.outcome == Register::Reply::Outcome::swapped) {
          reply = {Register::Reply::Outcome::seen, desired.text()};
          if (desired.epoch != Epoch{0}) {
            spdlog::info("taking over in epoch {}", desired.epoch);
            mandate_ = {desired, follower_.take_ledger()};
            mandate_->handed_from = handed_from_;
            mandate_->found = found_.value();
            context_.notes.stop_seeking();
            context_.late_witnesses.take_office(desired.bequest.value_or(Bequest{}).plan);
            mandate_->run_clock = run_clock_after(mandate_->ledger.header);
            // A page that is gone may have saved a trigger that the head shows as unsaved.
            if (is_salvage(desired.epoch, mandate_->ledger.header) &&
                !desired.bequest.value_or(Bequest{}).is_whole) {
              mandate_->ledger.give_up({{}, trigger_id(mandate_->ledger.header.state.run + 1, 0)});
              // Dumps go on, since their samples may be on the disks, and cannot be taken again.
              LogState& state = mandate_->ledger.header.state;
              for (const OpenDump& dump : state.dumps.open) {
                state.damaged.add(dump.accepted.trigger);
              }
            }
            return;
          }
        }
        observe(reply);
      }));
}

RunClock::Handover Standby::run_clock_after(const PageHeader& head) const {
  RunClock::Handover handover = run_clock_.value_or(
      RunClock::Handover{head.state.accounted_until.value_or(head.written_at), context_.world.now()});
  handover.lead = head.state.run_clock_lead;
  handover.boots = head.state.boots;
  handover.follows_unwatched_outage = head.state.is_in_unwatched_outage;
  return handover;
}

bool Standby::another_leads() const {
  return office_ && office_->epoch != Epoch{0} && office_->holder != context_.self.index;
}

void Standby::on_detour(Peer client, const Detour& detour) {
  for (const Node& node : context_.config.nodes_of(Role::trigger)) {
    if (another_leads() && node.index == office_->holder &&
        std::ranges::count(detour.unreachable, node.index) > 0) {
      relay_.join(client, node);
    }
  }
}

bool Standby::is_ready() const {
  return etcd_answers_ && another_leads() && !follower_.error() && follower_.keeps_up(context_.world.now()) &&
         context_.blobs.can_store(BlobKind::page);
}

std::optional<std::string> Standby::obstacle() const {
  if (!is_ready()) {
    return activity();
  }
  return context_.is_fit_to_lead() ? std::nullopt : std::optional<std::string>("no builder answers it");
}

TriggerStatus Standby::status() const {
  TriggerStatus status{.epoch = office_ ? office_->epoch : Epoch{0}, .activity = activity()};
  if (const LogState* const state = follower_.newest_state()) {
    status.state = *state;
  }
  status.unknown_end = unknown_end();
  if (search_ && search_->has_page()) {
    status.awaited = search_->awaited(gone_);
  }
  if (!status.state && unknown_end_ && unknown_end_->last) {
    status.state = unknown_end_->last->state;
  }
  return status;
}

std::string Standby::activity() const {
  if (!etcd_answers_) {
    return "waiting for etcd";
  }
  if (!office_ && value_ != "") {
    return "etcd holds a value that this version cannot read";
  }
  if (unknown_end_ && !(search_ && search_->is_going_on())) {
    return "the end of the log is unknown; see `pluck salvage`";
  }
  if (search_ && !search_->awaited(gone_).empty()) {
    const std::vector<StorageId> awaited = search_->awaited(gone_);
    const bool is_left_out = awaited.back().value >= context_.config.nodes_of(Role::storage).size();
    return fmt::format("looking for the end of the log, and waiting for storage-{}{}",
                       fmt::join(awaited, ", storage-"),
                       is_left_out ? ", which the log names and the configuration leaves out" : "");
  }
  if (search_ && !search_->awaited_hosts(gone_).empty()) {
    return "looking for the end of the log, and waiting a moment for the hosts " +
           some_of(search_->awaited_hosts(gone_), max_named_hosts);
  }
  if (follower_.error()) {
    return fmt::format("cannot read the log: {}", follower_.error()->message);
  }
  if (!context_.blobs.can_store(BlobKind::page)) {
    return "waiting for two storage nodes";
  }
  return another_leads() && !follower_.keeps_up(context_.world.now()) ? "catching up with the log"
                                                                      : "standing by";
}

}  // namespace pluck
