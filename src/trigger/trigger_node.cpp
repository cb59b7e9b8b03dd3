#include "trigger/trigger_node.h"

#include <spdlog/spdlog.h>

#include "blob/leaders_blob_store.h"
#include "core/wording.h"
#include "format/dump_relay.h"
#include "format/echo_message.h"
#include "trigger/commit/late_witnesses.h"
#include "trigger/commit/scribe.h"
#include "trigger/election/candidacy.h"
#include "trigger/election/standby.h"
#include "trigger/election/succession.h"
#include "trigger/porter/reception.h"
#include "trigger/sequencer/leader.h"
#include "trigger/shard/shard_seats.h"

namespace pluck {
namespace {

class TriggerNode : public Machine {
 public:
  TriggerNode(World& world, Register& etcd, const Config& config, const Node& self, uint32_t shard_threads,
              StepMeter::ProcessorTime processor_time, std::unique_ptr<PageArchive> archive,
              const Chronicle* chronicle, OwnHost host)
      : reception_(world, config, *this, std::bind_front(&TriggerNode::on_decisions, this)),
        scribe_(world),
        blobs_(make_leaders_blob_store(world, config, self)),
        archive_(std::move(archive)),
        builders_(world, config),
        seats_(world, config, builders_, shard_threads, processor_time),
        notes_(world, config),
        late_witnesses_(world, config, *blobs_, notes_),
        colleagues_(world, config, self),
        meter_(processor_time),
        pace_(world.now()),
        slowness_(world, colleagues_, pace_, std::move(host.stolen_time)),
        succession_(world, colleagues_, slowness_),
        candidacy_(world),
        context_{
            reception_, etcd, *blobs_,   builders_,           seats_,    notes_,           late_witnesses_,
            config,     self, *archive_, succession_.named(), chronicle, host.free_memory, &reception_,
            &scribe_},
        readouts_(config.nodes_of(Role::readout)),
        step_meter_(std::move(processor_time), world.now()),
        knock_(std::move(host.knock)),
        standby_(std::make_unique<Standby>(context_, knock_)) {
    pace_.watch(meter_);
    for (uint32_t shard = 0; shard < seats_.layout().size(); ++shard) {
      pace_.watch(seats_[shard].meter());
    }
  }

  void on_open(Peer peer) override {
    notes_.on_open(peer);
    if (NoteWatch::owns(peer) || colleagues_.owns(peer)) {
      return;
    }
    if (blobs_->owns(peer)) {
      blobs_->on_open(peer);
    } else if (const auto builder = index_of(peer, builders_.nodes())) {
      builders_.on_open(*builder);
    } else if (index_of(peer, readouts_)) {
      seats_.on_open(peer);
    } else if (const auto writer = WriterLines::writer_of(peer, context_.config); writer && leader_) {
      leader_->dumps().on_open(*writer);
    } else if (peer < first_accepted_peer && context_.config.node(dialled_node(peer)).role == Role::trigger) {
      on_relay_line(peer);
    }
  }

  void on_close(Peer peer) override {
    if (NoteWatch::owns(peer) || WriterLines::writer_of(peer, context_.config)) {
      return;
    }
    if (colleagues_.owns(peer)) {
      colleagues_.on_close(peer);
      if (standby_) {
        standby_->on_close(context_.config.node(dialled_node(peer)));
      }
      return;
    }
    candidacy_.on_close(peer);
    const std::optional<uint32_t> builder = index_of(peer, builders_.nodes());
    if (blobs_->owns(peer)) {
      blobs_->on_close(peer);
    } else if (builder) {
      builders_.on_close(*builder);
    }
    if (standby_) {
      standby_->relay().on_close(peer);
      return;
    }
    if (builder || index_of(peer, readouts_)) {
      seats_.on_close(peer);
    } else if (const auto archiver = index_of(peer, archivers_)) {
      leader_->archivers().on_close(*archiver);
    } else {
      leader_->on_client_lost(peer);
    }
  }

  bool on_message(Peer peer, const Message& message) override {
    meter_.on_wake(context_.world);
    if (message.kind == Noted::kind || NoteWatch::owns(peer)) {
      return notes_.on_message(peer, message);
    }
    if (blobs_->owns(peer)) {
      const auto take = [&](Report report) {
        if (is_serving()) {
          leader_->drains().on_report(context_.config.node(dialled_node(peer)), std::move(report));
        }
      };
      return dispatch<Report>(message, take) || blobs_->on_message(peer, message);
    }
    if (const auto builder = index_of(peer, builders_.nodes())) {
      return dispatch<BuilderState, StoredPartList, DumpReportsVia>(
                 message, [&](auto body) { from_builder(*builder, std::move(body)); }) ||
             seats_.on_message(peer, message);
    }
    if (index_of(peer, readouts_)) {
      return seats_.on_message(peer, message);
    }
    if (colleagues_.owns(peer)) {
      return colleagues_.on_message(peer, message);
    }
    if (const auto writer = WriterLines::writer_of(peer, context_.config)) {
      return dispatch<DumpReports>(message,
                                   [&](DumpReports reports) { from_writer(*writer, std::move(reports)); });
    }
    if (const auto archiver = index_of(peer, archivers_)) {
      return dispatch<ArchiverState>(message, [&](ArchiverState state) {
        if (is_serving()) {
          leader_->archivers().on_state(*archiver, std::move(state));
        }
      });
    }
    const bool is_for_leader = message.kind == AskConfiguration::kind || message.kind == AskHandover::kind;
    if (is_for_leader && standby_ && standby_->relay().pass_on(peer, message)) {
      return true;
    }
    if (dispatch<AskStatus, AskStages, AskConfiguration, AskReport, GoOnWithout, AskSalvage, Detour, Probe,
                 AskHandover>(message, [&](auto body) { answer(peer, body); }) ||
        dispatch<LostRecords>(message, [&](LostRecords told) { lost_.take(std::move(told)); }) ||
        dispatch<Echo>(message, [&](Echo echo) { context_.world.send(peer, echo, {&message.payload, 1}); })) {
      return true;
    }
    if (is_serving()) {
      if (message.kind == Submit::kind) {
        reception_.hand_over(peer);
      }
      return leader_->on_client_message(peer, message);
    }
    return (standby_ && standby_->relay().pass_on(peer, message)) ||
           dispatch<Hello>(message, [&](const Hello& hello) { candidacy_.hold(peer, hello); });
  }

  Instant step() override {
    meter_.on_wake(context_.world);
    const Instant due = step_parts();
    reception_.end_step(leader_ ? leader_->inbox().settings() : nullptr);
    meter_.on_sleep(context_.world.now(), due);
    return due;
  }

 private:
  Instant step_parts() {
    step_meter_.on_round(context_.world.now());
    archive_->step();
    change_role_if_due();
    Instant due = std::min(builders_.step(), pace_.step(context_.world.now()));
    slowness_.watch();
    if (slowness_.has_slow_paths()) {
      context_.etcd.avoid_own_host();
    }
    scribe_.watch();
    succession_.step(is_serving() ? std::optional(epoch_) : std::nullopt, hang());
    due = std::min(due, leader_ ? leader_->step() : standby_->step(slowness_.is_suspect() || hang()));
    if (const bool is_refused = standby_ && standby_->exit_watch().is_refused();
        !std::exchange(was_refused_, is_refused) && is_refused) {
      seats_.connect();
    }
    answer_hellos();
    late_witnesses_.step();
    return std::min({due, notes_.step(), blobs_->step(),
                     colleagues_.step(std::bind_front(&Succession::probe_for, &succession_))});
  }

  std::optional<std::string_view> hang() const {
    if (reception_.is_any_hung()) {
      return "its thread for clients stands still";
    }
    return scribe_.is_hung() ? std::optional("its thread for the log stands still") : std::nullopt;
  }

  bool is_serving() const { return leader_ && leader_->is_serving() && !leader_->is_deposed(); }

  void change_role_if_due() {
    proposes_ = proposes_ && !is_serving() && !(standby_ && standby_->sees_service());
    if (leader_ && (leader_->is_deposed() || succession_.is_complete())) {
      spdlog::log(succession_.named() ? spdlog::level::info : spdlog::level::warn, "no longer the leader");
      leader_.reset();
      const Instant now = context_.world.now();
      standby_ = std::make_unique<Standby>(context_, knock_, true,
                                           seats_.forbearance(step_meter_.forbearance(now), now));
    } else if (std::optional<Standby::Mandate> mandate = standby_ ? standby_->take_mandate() : std::nullopt) {
      standby_.reset();
      mandate->proposes = proposes_ && mandate->office.follows_down;
      epoch_ = mandate->office.epoch;
      handed_from_ = mandate->handed_from;
      took_office_at_ = context_.world.now();
      context_.tell(
          describe_accession(context_.config, context_.self, mandate->found, mandate->office,
                             mandate->handed_from ? std::optional(candidacy_.reason()) : std::nullopt));
      // The earlier leader may have heard them, and hands down packs on them.
      for (const StorageId node : blobs_->unheard()) {
        blobs_->doubt_if_unheard(node);
      }
      leader_ = std::make_unique<Leader>(context_, std::move(*mandate));
      leader_->heed(lost_);
    }
  }

  /// Those that came while this node did not serve.
  void answer_hellos() {
    const bool may_serve_soon =
        !is_serving() && (leader_ || candidacy_.is_offered() || standby_->exit_watch().suspects());
    candidacy_.release(!may_serve_soon, [this](Peer client, const Message& hello) {
      if (is_serving()) {
        leader_->on_client_message(client, hello);
      } else {
        context_.world.send(client, NotLeader{standby_ ? standby_->unknown_end() : std::nullopt});
      }
    });
  }

  /// A Porter's client has a session, since the end of that closes the connection.
  bool on_decisions(Portion portion) {
    if (is_serving()) {
      leader_->inbox().add(std::move(portion));
    }
    return is_serving();
  }

  void on_relay_line(Peer line) {
    if (standby_) {
      standby_->relay().on_open(line);
    } else {
      context_.world.close(line);
    }
  }

  void from_builder(uint32_t builder, BuilderState state) { builders_.on_state(builder, std::move(state)); }

  void from_builder(uint32_t builder, StoredPartList list) {
    if (is_serving()) {
      leader_->on_stored_parts(builder, std::move(list));
    }
  }

  void from_builder(uint32_t /*builder*/, DumpReportsVia via) {
    from_writer(via.readout, std::move(via.reports));
  }

  void from_writer(uint32_t readout, DumpReports reports) {
    if (is_serving()) {
      leader_->dumps().on_reports(readout, std::move(reports));
    }
  }

  TriggerStatus status() const {
    if (standby_) {
      return standby_->status();
    }
    TriggerStatus status = leader_->status();
    status.led_for = context_.world.now() - took_office_at_;
    for (const Witness& witness : late_witnesses_.unexplained()) {
      status.unexplained.push_back(witness.name);
    }
    return status;
  }

  void answer(Peer peer, AskStatus /*ask*/) { context_.world.send(peer, status()); }

  void answer(Peer peer, AskStages /*ask*/) {
    context_.world.send(peer, leader_ ? leader_->stage_times() : StageTimes{});
  }

  void answer(Peer peer, AskConfiguration ask) {
    const Config& own = context_.config;
    if (is_serving() && leader_->configuration().is_settled()) {
      context_.world.send(peer, leader_->configuration().known());
    } else {
      context_.world.send(peer,
                          KnownConfiguration{.source = ask.shape != shape_ ? own.source : ConfigSource{},
                                             .shape = shape_,
                                             .standing = own.standing,
                                             .addresses = addresses_,
                                             .format = format_of(own)});
    }
  }

  void answer(Peer peer, GoOnWithout word) {
    if (standby_) {
      standby_->go_on_without(word.storage);
    }
    context_.world.send(peer, status());
  }

  void answer(Peer peer, const AskSalvage& ask) {
    context_.world.send(peer, standby_ ? standby_->on_salvage(ask) : late_witnesses_.on_salvage(ask));
  }

  void answer(Peer peer, const Detour& detour) {
    if (standby_) {
      standby_->on_detour(peer, detour);
    }
  }

  void answer(Peer peer, const Probe& probe) {
    Fitness fitness = candidacy_.on_probe(probe, standby_.get(), [this] { return seats_.connect(); });
    fitness.pace = slowness_.own();
    if (const std::optional<std::string_view> obstacle = hang()) {
      fitness.obstacle = *obstacle;
    }
    if (probe.audition != 0 && standby_) {
      pace_.begin_audition(probe.audition, context_.world.now());
    }
    context_.world.send(peer, fitness);
  }

  void answer(Peer peer, const AskHandover& ask) {
    const bool is_meant = is_serving() && epoch_ == ask.epoch;
    HandoverState state =
        is_meant ? succession_.request(ask.successor)
                 : HandoverState{"it no longer leads, and no other node does yet", handed_from_ == ask.epoch};
    state.from = context_.self.index;
    state.leads_in = is_serving() ? std::optional(epoch_) : std::nullopt;
    context_.world.send(peer, state);
  }

  void answer(Peer peer, AskReport /*ask*/) {
    const TriggerStatus now = status();
    Report report{.ready = now.leading || (standby_ && standby_->is_ready()),
                  .clock = context_.world.clock()};
    report.metrics = {{"leading", now.leading ? 1.0 : 0.0},
                      {"epoch", static_cast<double>(now.epoch.value)},
                      {"age_seconds", seconds(context_.world.now() - started_at_)}};
    // An unknown end has an alarm of its own.
    if (!report.ready && !now.unknown_end) {
      report.alarms.push_back(now.activity);
    }
    if (!lost_.triggers.empty() && now.state && now.state->lineage.includes(lost_.audited)) {
      report.metrics.push_back({"has_heard_of_loss", 1});
    }
    if (now.leading) {
      report.metrics.push_back({"notes_behind", static_cast<double>(notes_.behind())});
    }
    if (const std::vector<std::string_view> hosts = notes_.stuck(); !hosts.empty()) {
      report.alarms.push_back(
          fmt::format("the note of host {} cannot be read or written, so it is no witness of the log; check "
                      "the owner of HOST.note in the cluster's folder, and the room on its disk",
                      some_of(hosts, 8)));
    }
    if (colleagues_.drops_large_packets()) {
      report.alarms.emplace_back(
          "small packets get through to the other trigger nodes, but large ones do not; look for a wrong MTU "
          "on its host's port, or for many lost packets");
    }
    if (const auto names = leader_ ? leader_->shards().reached_by_detour() : std::vector<std::string_view>();
        !names.empty()) {
      report.alarms.push_back(
          fmt::format("it reaches {} only through a builder; look for a broken path", some_of(names, 8)));
    }
    context_.world.send(peer, report);
  }

  Reception reception_;
  Scribe scribe_;
  std::unique_ptr<BlobStore> blobs_;
  std::unique_ptr<PageArchive> archive_;
  BuilderWatch builders_;
  ShardSeats seats_;
  NoteWatch notes_;
  LateWitnesses late_witnesses_;
  Colleagues colleagues_;
  ThreadMeter meter_;
  OwnPace pace_;
  Slowness slowness_;
  Succession succession_;
  Candidacy candidacy_;
  TriggerContext context_;
  std::span<const Node> readouts_;
  std::span<const Node> archivers_ = context_.config.nodes_of(Role::archiver);
  Checksum shape_ = shape_of(context_.config);
  Checksum addresses_ = addresses_of(context_.config);
  /// Until any leader has served. After that, `pluck apply` may have changed what is in force.
  bool proposes_ = context_.config.standing != Standing::in_force;
  Epoch epoch_;                       ///< In which it has last taken office.
  std::optional<Epoch> handed_from_;  ///< As in the Mandate for that.
  Instant took_office_at_;
  Instant started_at_ = context_.world.now();
  StepMeter step_meter_;
  LostRecords lost_;
  Knock knock_;
  bool was_refused_ = false;  ///< As ExitWatch said in the last step.
  /// Exactly one of these two exists.
  std::unique_ptr<Standby> standby_;
  std::unique_ptr<Leader> leader_;
};

}  // namespace

std::unique_ptr<Machine> make_trigger_node(World& world, Register& etcd, const Config& config,
                                           const Node& self, uint32_t shard_threads,
                                           StepMeter::ProcessorTime processor_time,
                                           std::unique_ptr<PageArchive> archive, const Chronicle* chronicle,
                                           OwnHost host) {
  return std::make_unique<TriggerNode>(world, etcd, config, self, shard_threads, std::move(processor_time),
                                       std::move(archive), chronicle, std::move(host));
}

}  // namespace pluck
