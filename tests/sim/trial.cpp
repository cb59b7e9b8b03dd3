#include "sim/trial.h"

#include <ranges>

#include "log/freed_pages.h"

namespace pluck::sim {
namespace {

constexpr size_t sender_count = 3;

}  // namespace

Trial::Trial(uint64_t seed, Config cluster_config)
    : config(std::move(cluster_config)), loop(seed), console(cluster.network, config, "operator", nullptr) {
  while (senders.size() < sender_count) {
    senders.emplace_back(cluster.network, config, fmt::format("client-{}", senders.size()),
                         [this](const Attempt& attempt) { answers.check(attempt); });
  }
  // As net/tcp.cpp sets them for a connection that it dials.
  cluster.network.conditions.keep_alive = 1s;
  cluster.network.conditions.give_up = 2500ms;
  cluster.network.tap = std::bind_front(&Trial::on_transmit, this);
  cluster.etcd.on_write = [this](NodeId /*writer*/, const std::string& value) {
    if (const std::optional<BlobRef> head = Office::parse(value).value().head) {
      ledger.commit(*head);
      deletions.on_commit();
      formats.on_commit();
    }
  };
  cluster.on_start = [this](const Node& started) {
    if (started.role == Role::link) {
      gaps.note_links_start(started.index);
    }
  };
  check_pace();
}

void Trial::on_transmit(NodeId from, NodeId to, std::vector<Message>& messages) {
  const Message& message = messages.front();
  loop.trace("  {} -> {}: kind {}, {} + {} bytes", cluster.network.name(from), cluster.network.name(to),
             message.kind, message.body.size(), message.payload.size());
  copies.on_transmit(from, to, message);
  bounds.on_transmit(from, to, message);
  formats.on_transmit(message);
  faults.on_transmit(from, to, messages);
}

void Trial::check_pace() {
  bounds.check_pace();
  loop.after(1s, [this] { check_pace(); });
}

const Attempt& Trial::submit(Decision decision, size_t sender) {
  ledger.note_submitted(decision);
  const Attempt& attempt = senders.at(sender).submit(std::move(decision));
  answers.refusals.note_sent(attempt);
  return attempt;
}

void Trial::command(Action action) {
  loop.trace("operator gives a command of kind {}", action.index());
  answers.note_command(action);
  formats.note_command(action);
  console.command(action, [this, action](const Result<>& result) { answers.check_command(action, result); });
}

void Trial::read(RunNumber first_run, RecordQuery query) {
  records.begin_pass();
  reader.read(first_run, std::move(query), records);
}

void Trial::run_for(Duration length) {
  loop.run_until([this] { return !findings.all().empty(); }, length);
}

bool Trial::await(std::string_view what, const std::function<bool()>& done, Duration limit) {
  const Duration deadline = loop.elapsed() + limit;
  while (findings.all().empty() && !done() && loop.elapsed() < deadline) {
    run_for(10ms);
  }
  return findings.all().empty() && findings.require(done(), "recovers", "still waiting for {}", what);
}

void Trial::begin() {
  cluster.start_all();
  command(StartRun{RunNumber{1}});
  await("the first run", [this] { return is_quiet(); });
}

bool Trial::is_quiet() const {
  return std::ranges::all_of(senders, &Sender::idle) && answers.open_commands() == 0 && reader.idle() &&
         ledger.unsaved() == 0;
}

void Trial::settle() {
  faults.heal();
  const bool recovered = await(
                             "every trigger to be saved", [this] { return ledger.unsaved() == 0; }, 60s) &&
                         await(
                             "every answer", [this] { return is_quiet(); }, 60s) &&
                         takes_a_new_trigger() && has_two_copies_of_everything() && reads_everything();
  if (recovered) {
    faults.note_repaired();
    std::vector<const Attempt*> attempts;
    for (const Sender& sender : senders) {
      for (const Attempt& attempt : sender.attempts()) {
        attempts.push_back(&attempt);
      }
    }
    answers.check_log_against(attempts);
  }
  for (const auto& [id, trigger] : ledger.triggers()) {
    gaps.check(trigger);
  }
}

bool Trial::takes_a_new_trigger() {
  for (const StorageId retired : ledger.state().retired) {
    command(SetRetired{retired, false});
  }
  if (ledger.state().phase == RunPhase::stopped) {
    command(StartRun{ledger.state().run + 1});
  } else if (ledger.state().phase == RunPhase::paused) {
    command(SetPhase{ledger.state().run, RunPhase::running});
  }
  const Attempt* probe = nullptr;
  return await("a new trigger to be saved", [&] {
    if (probe == nullptr || probe->refusal) {
      // By the clock that the links go by.
      const DetectorTime now = cluster.world(node(Role::readout, 0)).clock();
      probe = &submit({.key = "probe", .t = now, .before = 1ms, .selector = AllModules{}});
    }
    return probe->complete && is_quiet();
  });
}

bool Trial::reads_everything() {
  read(RunNumber{1}, {});
  return await("all records to be read", [this] { return reader.idle(); }) &&
         findings.require(!reader.error(), "never changes", "reading fails: {}",
                          reader.error().value_or(Error{}).message);
}

std::vector<BlobRef> Trial::needed_blobs() const {
  std::map<BlobId, BlobRef> needed;
  for (const LoggedPage& page : ledger.pages()) {
    needed[page.ref.id] = page.ref;
  }
  for (const auto& [id, trigger] : ledger.triggers()) {
    for (const PackRef& pack :
         ledger.state().released.contains(run_of(id)) ? std::vector<PackRef>{} : trigger.packs) {
      needed[pack.blob.id] = pack.blob;
    }
  }
  std::vector<BlobRef> blobs;
  std::ranges::copy(needed | std::views::values, std::back_inserter(blobs));
  return blobs;
}

bool Trial::has_two_copies_of_everything() {
  std::vector<BlobRef> lacking = needed_blobs();
  const Duration deadline = loop.elapsed() + 60s;
  for (lacking = lacking_two_copies(lacking);
       !lacking.empty() && loop.elapsed() < deadline && findings.all().empty();
       lacking = lacking_two_copies(lacking)) {
    run_for(1s);
  }
  return findings.all().empty() &&
         findings.require(lacking.empty(), "two copies",
                          "{} blobs do not get back to two copies, such as {:x}-{}", lacking.size(),
                          lacking.empty() ? 0 : lacking[0].id.writer,
                          lacking.empty() ? 0 : lacking[0].id.serial);
}

std::vector<BlobRef> Trial::lacking_two_copies(const std::vector<BlobRef>& blobs) {
  struct Tally {
    size_t answers = 0;
    std::vector<BlobRef> lacking;
  };
  const auto tally = std::make_shared<Tally>();
  for (const BlobRef& blob : blobs) {
    reader.find_copies(blob, [tally, blob](const std::vector<StorageId>& holders) {
      ++tally->answers;
      if (holders.size() < 2) {
        tally->lacking.push_back(blob);
      }
    });
  }
  await("the storage nodes to check their copies", [&] { return tally->answers == blobs.size(); }, 60s);
  const FreedPacks& freed = ledger.state().volumes.freed;
  std::erase_if(tally->lacking, [&](const BlobRef& blob) {
    const BlobLabel& label = copies.label_of(blob.id);
    return label.kind == BlobKind::pack ? freed.has(volume_id(label.run, label.volume), blob.id)
                                        : freed_pages(ledger.state()).contains(label.page);
  });
  return tally->lacking;
}

}  // namespace pluck::sim
