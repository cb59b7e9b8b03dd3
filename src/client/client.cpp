#include "client/client.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/lockout.h"
#include "core/standard_streams.h"
#include "log/reserve.h"
#include "net/address_book.h"

namespace pluck {
namespace {

/// A call's deadline and a part's last callbacks are noticed at least this often.
constexpr Duration look_every = 20ms;
/// So that the network is served now and then, and storage nodes are not taken for slow.
constexpr size_t records_at_once = 4096;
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

  Driver(SocketWorld& world, Route route, std::function<Instant()> step_parts,
         const std::function<void()>& while_waiting)
      : world_(world),
        route_(std::move(route)),
        step_parts_(std::move(step_parts)),
        while_waiting_(while_waiting) {}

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
    if (while_waiting_) {
      while_waiting_();
    }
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
  const std::function<void()>& while_waiting_;
  const std::function<bool()>* done_ = nullptr;
};

Result<std::unique_ptr<Client>> Client::connect(const Config& config, Duration patience) {
  occupy_closed_streams();
  Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
  PLUCK_TRY(world);
  return std::unique_ptr<Client>(new Client(config, patience, std::move(*world)));
}

Client::Client(const Config& config, Duration patience, std::unique_ptr<SocketWorld> world)
    : config_(config), patience_(patience), world_(std::move(world)) {
  const auto route = [this](Peer peer) -> Machine* {
    return session_ && session_->owns(peer) ? static_cast<Machine*>(session_.get()) : blobs_.get();
  };
  const auto step_parts = [this] {
    return std::min(session_ ? session_->step() : never, blobs_ ? blobs_->step() : never);
  };
  driver_ = std::make_unique<Driver>(*world_, route, step_parts, while_waiting_);
}

Client::~Client() = default;

Session& Client::session() {
  if (!session_) {
    session_ = std::make_unique<Session>(*world_, config_);
  }
  return *session_;
}

BlobStore& Client::blobs() {
  if (!blobs_) {
    blobs_ = BlobStore::create(*world_, config_,
                               {.patience = patience_,
                                .remembered_bytes = remembered_page_bytes,
                                .dials_on_demand = true,
                                .yields_to_writes = true});
  }
  return *blobs_;
}

void Client::work_until(const std::function<bool()>& done) {
  driver_->run_until(done);
}

Result<> Client::without_threads(const std::function<Result<>()>& work) {
  wait_for_look_ups();
  return work();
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
    return {};
  }
  session().give_up();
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

Result<Head> Client::ask_head(bool wants_new_page) {
  std::optional<Head> answer;
  session().ask_head([&](Head head) { answer = std::move(head); }, wants_new_page);
  const Result<> waited = await_leader([&] { return answer.has_value(); });
  if (const UnknownEnd* end = session().unknown_end(); !waited && end != nullptr && end->last) {
    warn_once(
        fmt::format("{}. What is shown ends at log page {}", waited.error().message, end->last->number));
    return as_last_head(*end->last);
  }
  PLUCK_TRY(waited);
  return std::move(*answer);
}

void Client::warn_once(const std::string& text) {
  if (warnings_.insert(text).second) {
    spdlog::warn("{}", text);
  }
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

Result<RunNumber> Client::start_run() {
  const Result<Head> now = head();
  PLUCK_TRY(now);
  if (now->state.phase != RunPhase::stopped) {
    return failure("run {} is open ({}); stop it first", now->state.run, name_of(now->state.phase));
  }
  const RunNumber run = next_run(now->state);
  PLUCK_TRY(command(StartRun{run}));
  return run;
}

Result<RunNumber> Client::roll_run() {
  const Result<Head> now = head();
  PLUCK_TRY(now);
  if (now->state.phase == RunPhase::paused) {
    return failure("run {} is paused; resume it first", now->state.run);
  }
  if (now->state.phase != RunPhase::running) {
    return failure("no run is open; `pluck run start` starts one");
  }
  const RunNumber run = now->state.run + 1;
  PLUCK_TRY(command(RollRun{run}));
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

Result<ClusterStatus> Client::poll(StatusDetail detail) {
  if (!status_world_) {
    Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config_, std::nullopt);
    PLUCK_TRY(world);
    status_world_ = std::move(*world);
    status_poll_ = std::make_unique<StatusPoll>(*status_world_, config_);
    status_driver_ = std::make_unique<Driver>(
        *status_world_, [this](Peer) { return status_poll_.get(); }, [this] { return status_poll_->step(); },
        while_waiting_);
  }
  status_poll_->start(detail);
  status_driver_->run_until([&] { return status_poll_->finished(); });
  ClusterStatus status = status_poll_->result();
  status.refusal = status_world_->refusal();
  return status;
}

Result<Head> Client::readable_head() {
  BlobStore& store = blobs();  // It connects while the leader is asked.
  Result<Head> now = head();
  PLUCK_TRY(now);
  std::optional<Result<Bytes>> page;
  store.get(now->page, [&](Result<Bytes> bytes) { page = std::move(bytes); });
  work_until([&] { return page.has_value(); });
  return is_lost(*page) ? ask_head(true) : now;
}

Result<RunInfo> Client::find_run(RunNumber run) {
  const Result<Head> now = readable_head();
  PLUCK_TRY(now);
  if (now->state.skipped.contains(run)) {
    return failure("there is no run {}: its number was skipped when the end of the log was lost", run);
  }
  if (now->state.cut_short.contains(run)) {
    warn_once(
        fmt::format("the end of run {} was lost with the end of the log; it may have had more records", run));
  }
  RunLookup lookup(blobs(), *now, run, settings_of(config_));
  std::optional<Result<RunInfo>> answer;
  work_until([&] { return (answer = lookup.poll()).has_value(); });
  if (*answer) {
    (*answer)->is_cut_short = now->state.cut_short.contains(run);
  }
  return std::move(*answer);
}

Result<> Client::read_records(const RunInfo& run, RecordQuery query,
                              const std::function<Result<>(Record&&)>& visit, Losses* losses) {
  RecordScan scan(blobs(), run, std::move(query));
  const auto note_losses = [&] {
    if (losses != nullptr) {
      losses->add(scan.take_losses());
    }
  };
  Result<> result;
  work_until([&] {
    size_t visited = 0;
    for (std::optional<Record> record; result && visited < records_at_once && (record = scan.next());
         ++visited) {
      note_losses();
      result = visit(std::move(*record));
    }
    if (visited == records_at_once) {
      work_again();
    }
    return !result || scan.finished();
  });
  note_losses();
  return result.and_then([&] { return scan.status(); });
}

Result<> Client::read_samples(const RunInfo& run, RecordQuery query, SampleSink& sink, Losses* losses) {
  PLUCK_TRY(check_not_released(run));
  RecordScan scan(blobs(), run, std::move(query));
  const std::unique_ptr<SampleReader> reader = SampleReader::create(blobs(), run.settings.detector);
  const Result<> delivered = deliver_all(*reader, sink, [&] {
    for (std::optional<Record> record; reader->has_room() && (record = scan.next());) {
      if (record->saved) {
        reader->add(std::move(*record));
      }
    }
    return scan.finished();
  });
  Losses found = reader->losses();
  if (!found.empty() || is_lost(delivered)) {
    PLUCK_TRY(check_still_stored(run));
  }
  found.add(scan.take_losses());
  if (losses != nullptr) {
    losses->add(std::exchange(found, {}));
  }
  PLUCK_TRY(delivered);
  PLUCK_TRY(scan.status());
  return found.check(run.number);
}

Result<> Client::check_still_stored(const RunInfo& run) {
  return head().and_then([&](const Head& now) {
    return check_not_released({.number = run.number, .released = now.state.released.contains(run.number)});
  });
}

Result<> Client::read_pages(const RunInfo& run, PageNumber from, LogScan::Wanted wanted,
                            const std::function<void(const Page&, const PageBody&)>& visit, OnHole on_hole) {
  PatientScan scan(blobs(), run.head, from, std::move(wanted), std::move(on_hole));
  Result<> result;
  work_until([&] {
    for (std::optional<Page> page; result && (page = scan.next());) {
      result = page->body().map([&](const PageBody& body) { visit(*page, body); });
    }
    return !result || scan.finished();
  });
  return scan.error() ? tl::unexpected(*scan.error()) : result;
}

Result<> Client::deliver_all(SampleReader& reader, SampleSink& sink,
                             const std::function<Result<bool>()>& feed) {
  Result<bool> got_further;
  work_until([&] {
    const Result<bool> fed_all = feed();
    got_further = fed_all.and_then([&](bool) { return reader.deliver(sink); });
    if (got_further.value_or(false)) {
      work_again();
    }
    return !got_further || (*fed_all && reader.idle());
  });
  return got_further.map([](bool) {});
}

}  // namespace pluck
