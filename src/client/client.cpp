#include "client/client.h"

#include <algorithm>

#include "client/lockout.h"
#include "client/run_list.h"
#include "core/standard_streams.h"
#include "log/clock_offsets.h"
#include "log/freed_pages.h"
#include "log/reserve.h"
#include "log/run_comment.h"
#include "log/volumes.h"
#include "logbook/logbook_calls.h"
#include "net/address_book.h"

namespace pluck {
namespace {

/// It outlasts a takeover. Without a leader, reads that the storage nodes have failed wait no longer.
constexpr Duration inquiry_patience = 2s;
/// A lookup descends the log's catalog up to three times, mostly through the same pages.
constexpr uint64_t remembered_page_bytes = 4U << 20;

/// Readers take nothing to be still on its way.
Head as_last_head(const LastPage& last) {
  Head head{.page = last.ref,
            .state = last.state,
            .run_clock = last.state.accounted_until.value_or(last.written_at)};
  head.state.phase = RunPhase::stopped;
  head.state.draining = {};
  return head;
}

}  // namespace

/// Runs the parts of a client on a world until a condition holds.
class Client::Driver final : public Machine {
 public:
  using Route = std::function<Machine*(Peer)>;

  Driver(SocketWorld& world, Route route, std::function<Instant()> step_parts, const Client& client)
      : world_(world), route_(std::move(route)), step_parts_(std::move(step_parts)), client_(client) {}

  void run_until(const std::function<bool()>& done) {
    done_ = &done;
    world_.run(*this);
  }

  void on_open(Peer peer) override { route_(peer)->on_open(peer); }
  void on_close(Peer peer) override { route_(peer)->on_close(peer); }
  bool on_message(Peer peer, const Message& message) override {
    return route_(peer)->on_message(peer, message);
  }

  Instant step() override {
    client_.look();
    step_parts_();
    if (done_ != nullptr && (*done_)()) {
      done_ = nullptr;
      world_.stop();
    }
    return std::min(step_parts_(), world_.now() + look_every);
  }

 private:
  SocketWorld& world_;
  Route route_;
  std::function<Instant()> step_parts_;
  const Client& client_;
  const std::function<bool()>* done_ = nullptr;
};

Result<std::unique_ptr<Client>> Client::connect(const Config& config, Duration patience) {
  occupy_closed_streams();
  Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
  PLUCK_TRY(world);
  return std::unique_ptr<Client>(new Client(config, patience, std::move(*world)));
}

Client::Client(const Config& config, Duration patience, std::unique_ptr<SocketWorld> world)
    : config_(config),
      patience_(patience),
      world_(std::move(world)),
      nodes_(*world_, config),
      salvaged_reads_(
          *world_, inquiry_patience,
          {.nodes = [this]() -> BlobSource& { return reads(); },
           .ask_head =
               [this] { session().ask_head([this](const Head& head) { salvaged_reads_.note(head); }); },
           .wake = [this] { world_->post([] {}); }}) {
  const auto route = [this](Peer peer) -> Machine* {
    return session_ && session_->owns(peer) ? static_cast<Machine*>(session_.get()) : &reads_->store();
  };
  driver_ = std::make_unique<Driver>(*world_, route, [this] { return step_parts(); }, *this);
}

Instant Client::step_parts() {
  if (!has_lent_store_ && nodes_.follow() && reads_) {
    reads_->replace(open_store());
  }
  see_to_held_reads();
  if (const bool has_read = read_from_folders(); salvaged_reads_.step() || has_read) {
    work_again();
  }
  return std::min(session_ ? session_->step() : never, reads_ ? reads_->store().step() : never);
}

void Client::see_to_held_reads() {
  if (inquiry_ && inquiry_->answer) {
    const Inquiry answered = *std::exchange(inquiry_, std::nullopt);
    for (const auto& [run, count] : answered.held) {
      RunBlobs& blobs = run_blobs().at(run);
      blobs.use(locate_archived(*answered.answer, run, patience_));
      const Head& head = *answered.answer;
      blobs.pass_over(
          is_wholly_archived(head.state, run) ? RangeSet<PageNumber>() : head.state.freed_stretches,
          head.page, head.place.page);
      blobs.resume(std::min(count, blobs.held()));
      work_again();
    }
  }
  const bool is_new = !inquiry_;
  for (auto& [run, blobs] : run_blobs()) {
    blobs.hold_slow_reads(world_->now());
    if (blobs.held() == 0) {
      continue;
    }
    if (!inquiry_) {
      inquiry_ = {.overdue_at = world_->now() + inquiry_patience};
      session().ask_head([this](Head head) { inquiry_->answer = std::move(head); });
    }
    if (is_new) {
      inquiry_->held[run] = blobs.held();
    } else if (world_->now() >= inquiry_->overdue_at && session().unknown_end() != nullptr) {
      // No leader will come, and what is left must be readable.
      has_failed_reads_unasked_ = true;
      blobs.resume(blobs.held());
    } else if (world_->now() - inquiry_->overdue_at >=
               std::max(patience_, inquiry_patience) - inquiry_patience) {
      blobs.resume_unasked(
          failure("no leader has said whether the run was archived while it was being read").value());
    }
  }
}

std::shared_ptr<const InArchive> Client::archive_of(RunNumber run, const Head& head) {
  const std::shared_ptr<InArchive> archive = locate_archived(head, run, patience_);
  if (archive && archive->is_whole) {
    archive->has_volumes = archive->volumes->has_any([this] { look(); });
  }
  return archive;
}

Client::~Client() {
  leave_folders();
}

Session& Client::session() {
  if (!session_) {
    session_ = std::make_unique<Session>(*world_, config_);
  }
  return *session_;
}

std::unique_ptr<BlobStore> Client::open_store() {
  return BlobStore::create(*world_, nodes_.config(),
                           {.patience = patience_,
                            .remembered_bytes = remembered_page_bytes,
                            .dials_on_demand = true,
                            .yields_to_writes = true});
}

LastingReads& Client::reads() {
  return reads_ ? *reads_ : reads_.emplace(open_store());
}

BlobStore& Client::blobs() {
  has_lent_store_ = true;
  return reads().store();
}

void Client::work_until(const std::function<bool()>& done) {
  driver_->run_until(done);
}

Result<> Client::without_threads(const std::function<Result<>()>& work) {
  wait_for_look_ups();
  salvaged_reads_.rest();
  return Reader::without_threads(work);
}

Result<> Client::await_leader(const std::function<bool()>& answered, bool may_take_long) {
  Instant deadline = world_->now() + patience_;
  work_until([&] {
    if (may_take_long && session().has_leader()) {
      deadline = world_->now() + patience_;
    }
    return answered() || world_->now() >= deadline || lockout(*world_, config_) ||
           session().unknown_end() != nullptr;
  });
  if (answered()) {
    was_let_in_ = true;
    return {};
  }
  session().give_up();
  inquiry_.reset();
  if (const UnknownEnd* end = session().unknown_end()) {
    return failure("the end of the log is unknown ({}); see `pluck salvage`", end->cause);
  }
  if (const std::optional<Error> refusal = world_->refusal()) {
    return tl::unexpected(*refusal);
  }
  const auto is_open = [&](const Node& node) { return world_->is_open(peer_of(node)); };
  if (std::ranges::any_of(config_.nodes_of(Role::trigger), is_open)) {
    return failure("no leader has answered for {:g} s; `pluck status` says what the cluster waits for",
                   seconds(patience_));
  }
  return failure("no trigger node has answered for {:g} s; is the cluster up? `pluck up` starts it",
                 seconds(patience_));
}

Result<Head> Client::head() {
  return ask_head(false);
}

Result<Head> Client::head_for(const RunInfo& run) {
  return head().map([&](Head now) {
    blobs_of({.number = run.number,
              .head = now.page,
              .head_place = now.place,
              .archive = locate_archived(now, run.number, patience_)});
    return now;
  });
}

Result<Head> Client::ask_head(bool wants_new_page) {
  std::optional<Head> answer;
  session().ask_head([&](Head head) { answer = std::move(head); }, wants_new_page);
  const Result<> waited = await_leader([&] { return answer.has_value(); });
  if (const UnknownEnd* end = session().unknown_end(); !waited && end != nullptr && end->last) {
    warn_once(
        fmt::format("{}. What is shown ends at log page {}", waited.error().message, end->last->number));
    answer = as_last_head(*end->last);
  } else {
    PLUCK_TRY(waited);
  }
  salvaged_reads_.note(answer.value());
  return std::move(*answer);
}

Result<> Client::command(Action action) {
  return await_answer(std::move(action)).and_then([](Result<> answer) { return answer; });
}

Result<Result<>> Client::await_answer(Action action) {
  std::optional<Result<>> answer;
  session().command(action, [&](Result<> result) { answer = std::move(result); });
  const auto* set = std::get_if<SetPhase>(&action);
  const bool drains = set != nullptr && set->phase == RunPhase::stopped;
  if (Result<> waited = await_leader([&] { return answer.has_value(); }, drains); !waited) {
    if (session().unknown_end() != nullptr) {
      return tl::unexpected(waited.error());
    }
    return failure("it is not known whether the command took effect: {}", waited.error().message);
  }
  return Result<Result<>>(tl::in_place, std::move(*answer));
}

Result<RunNumber> Client::start_run(const std::string& comment) {
  PLUCK_TRY(check_comment(comment));
  const Result<Head> now = head();
  PLUCK_TRY(now);
  if (is_open(now->state.phase)) {
    return failure("run {} is open ({}); stop it first", now->state.run, name_of(now->state.phase));
  }
  const RunNumber run = next_run(now->state);
  PLUCK_TRY(command(StartRun{.run = run, .comment = comment}));
  return run;
}

Result<RunNumber> Client::roll_run(const std::string& comment) {
  PLUCK_TRY(check_comment(comment));
  const Result<Head> now = head();
  PLUCK_TRY(now);
  if (now->state.phase == RunPhase::paused) {
    return failure("run {} is paused; resume it first", now->state.run);
  }
  if (now->state.phase != RunPhase::running) {
    return failure("no run is open; `pluck run start` starts one");
  }
  const RunNumber run = now->state.run + 1;
  PLUCK_TRY(command(RollRun{.run = run, .comment = comment}));
  return run;
}

Result<> Client::pause_run() {
  return set_phase(RunPhase::paused);
}

Result<> Client::resume_run() {
  return set_phase(RunPhase::running);
}

Result<> Client::stop_run() {
  return set_phase(RunPhase::stopped);
}

/// It means whichever run is open. A command that a roll has overtaken fails and does nothing, so it is given
/// again for the new run.
Result<> Client::set_phase(RunPhase phase) {
  Result<Head> before = head();
  PLUCK_TRY(before);
  for (;;) {
    const Result<Result<>> answer = await_answer(SetPhase{before->state.run, phase});
    PLUCK_TRY(answer);
    if (answer->has_value()) {
      // The leader enters no such stop, since every `pluck down` sends one.
      if (phase == RunPhase::stopped && before->state.phase == RunPhase::stopped) {
        enter_command(config_, "run stop: nothing changed, since no run was open");
      }
      return {};
    }
    Result<Head> after = head();
    // If the leader has forgotten too much, the command may have taken effect after all.
    if (!after || after->state.run == before->state.run || !is_open(before->state.phase) ||
        !after->state.commands.remembers_all_after(before->state.commands.count)) {
      return *answer;
    }
    before = std::move(after);
  }
}

Result<> Client::check_is_up() {
  session();
  const auto reaches_trigger_node = [&] {
    return std::ranges::any_of(config_.nodes_of(Role::trigger),
                               [&](const Node& node) { return world_->is_open(peer_of(node)); });
  };
  const Instant ask_all_at = world_->now() + 1s;
  work_until([&] { return reaches_trigger_node() || world_->refusal() || world_->now() >= ask_all_at; });
  if (reaches_trigger_node() || world_->refusal()) {
    return {};
  }
  const Result<ClusterStatus> all = status();
  PLUCK_TRY(all);
  if (all->refusal || std::ranges::any_of(all->reports, &std::optional<Report>::has_value)) {
    return {};
  }
  return failure("no node answers; is the cluster up? `pluck up` starts it");
}

Result<ClusterStatus> Client::poll(StatusDetail detail, NodeFilter filter) {
  if (!status_world_) {
    Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config_, std::nullopt);
    PLUCK_TRY(world);
    status_world_ = std::move(*world);
    status_nodes_.emplace(*status_world_, config_);
    status_poll_ = std::make_unique<StatusPoll>(*status_world_, config_);
    status_driver_ = std::make_unique<Driver>(
        *status_world_, [this](Peer) { return status_poll_.get(); }, [this] { return status_poll_->step(); },
        *this);
  }
  const auto ask_all = [&] {
    status_poll_->start(detail, filter);
    status_driver_->run_until([&] { return status_poll_->finished(); });
  };
  ask_all();
  NodeList& nodes = status_nodes_.value();
  if (was_let_in_ && nodes.follow()) {
    status_poll_ = std::make_unique<StatusPoll>(*status_world_, nodes.config());
    ask_all();
  }
  ClusterStatus status = nodes.as_first_numbered(status_poll_->result());
  was_let_in_ = was_let_in_ || status.trigger;
  status.refusal = status_world_->refusal();
  return status;
}

Result<Head> Client::readable_head() {
  BlobSource& store = reads();  // It connects while the leader is asked.
  Result<Head> now = head();
  PLUCK_TRY(now);
  std::optional<Result<Bytes>> page;
  store.get(now->page, [&](Result<Bytes> bytes) { page = std::move(bytes); });
  work_until([&] { return page.has_value(); });
  return is_lost(*page) ? ask_head(true) : now;
}

Result<std::vector<RunSummary>> Client::runs() {
  return list_runs(*this, {RunNumber{1}, RunNumber{max_run_number} + 1});
}

Result<RunNumber> Client::latest_run() {
  const Result<Head> now = head();
  PLUCK_TRY(now);
  if (now->state.run == RunNumber{0}) {
    return failure("no run has been started");
  }
  return now->state.run;
}

Result<RunInfo> Client::find_run(RunNumber run) {
  const Result<Head> now = readable_head();
  PLUCK_TRY(now);
  if (now->state.skipped.contains(run)) {
    return failure("there is no run {}: its number was skipped when the end of the log was lost", run);
  }
  const std::shared_ptr<const InArchive> archive = archive_of(run, *now);
  RunLookup lookup(blobs_of({.number = run, .head = now->page, .head_place = now->place, .archive = archive}),
                   *now, run, settings_of(config_));
  std::optional<Result<RunInfo>> answer;
  work_until([&] { return (answer = lookup.poll()).has_value(); });
  // A few pages among the freed ones stay, as for an earlier run's sake, and one may have this run's start.
  const bool is_in_stretch =
      *answer && now->state.archived.contains(run) &&
      freed_pages(now->state).overlaps(Range<PageNumber>{(*answer)->first_page, now->place.page});
  if (archive && !archive->has_volumes && (!*answer || (*answer)->start_is_lost || is_in_stretch) &&
      whole_from(now->state) > PageNumber{}) {
    return loss("run {} is only in {}, but {}", run, archive->place, archive->lacks());
  }
  PLUCK_TRY(*answer);
  RunInfo& found = **answer;
  found.is_cut_short = now->state.cut_short.contains(run);
  found.archive = archive;
  found.clock_offset = clock_offset_of(now->state, run).value_or(config_.links.clock_offset);
  found.latest_archive = run_blobs().at(run).latest_archive();
  warn_if_cut_short(found);
  return std::move(found);
}

Result<> Client::check_still_stored(const RunInfo& run) {
  const Result<Head> now = head();
  PLUCK_TRY(now);
  PLUCK_TRY(check_not_released({.number = run.number, .released = is_released(now->state, run.number)}));
  if ((run.archive && run.archive->is_whole) || !locate_archived(*now, run.number, patience_)) {
    return {};
  }
  if (has_failed_reads_unasked_) {
    return failure("run {} was archived while it was being read; read it again", run.number);
  }
  return check_not_released({.number = run.number, .archive = archive_of(run.number, *now)});
}

}  // namespace pluck
