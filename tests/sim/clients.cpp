#include "sim/clients.h"

#include "sim/findings.h"

namespace pluck::sim {
namespace {

/// Order and repeats in a list of modules do not matter.
std::string meaning_of(Decision decision) {
  if (auto* listed = std::get_if<ListedModules>(&decision.selector)) {
    std::ranges::sort(listed->modules);
    listed->modules.erase(std::ranges::unique(listed->modules).begin(), listed->modules.end());
  }
  return std::string(encode(decision, newest_version).text());
}

}  // namespace

bool are_same(const Decision& a, const Decision& b) {
  return meaning_of(a) == meaning_of(b);
}

Sender::Sender(SimNetwork& network, const Config& config, const std::string& name,
               std::function<void(const Attempt&)> on_news)
    : network_(network), config_(config), place_(network.add_client(name)), on_news_(std::move(on_news)) {
  start();
}

void Sender::start() {
  SimWorld& world = network_.start(place_);
  const auto on_event = [this](const DecisionEvent& event) { note(event); };
  session_ = std::make_unique<Session>(world, config_, SessionListeners{.on_event = on_event});
  world.run(*session_);
}

void Sender::restart() {
  network_.world(place_).crash();
  for (Attempt& attempt : attempts_) {
    attempt.abandoned = attempt.abandoned || attempt.is_open();
  }
  start();
}

const Attempt& Sender::submit(Decision decision) {
  SimWorld& world = network_.world(place_);
  world.loop().trace("{} submits {}", network_.name(place_), decision.key);
  attempts_.push_back({.decision = decision, .sent_at = world.loop().elapsed()});
  session_->submit(attempts_.size() - 1, std::move(decision));
  world.wake();
  return attempts_.back();
}

void Sender::command(Action action, std::function<void(Result<>)> done) {
  session_->command(action, std::move(done));
  network_.world(place_).wake();
}

void Sender::ask_head(std::function<void(Head)> done) {
  session_->ask_head(std::move(done));
  network_.world(place_).wake();
}

void Sender::note(const DecisionEvent& event) {
  Attempt& attempt = attempts_.at(event.tag);
  SimLoop& loop = network_.world(place_).loop();
  const std::string& name = network_.name(place_);
  attempt.heard_at = loop.elapsed();
  if (event.kind == DecisionEvent::Kind::refused) {
    attempt.refusal = event.reason;
    attempt.refusal_detail = event.detail;
    loop.trace("{} hears {} refused: {}, {}", name, event.decision.key, name_of(event.reason), event.detail);
  } else if (event.kind == DecisionEvent::Kind::unknown) {
    attempt.is_unknown = true;
    loop.trace("{} hears that {} is unknown", name, event.decision.key);
  } else if (event.kind == DecisionEvent::Kind::accepted) {
    attempt.trigger = event.trigger;
    attempt.is_accepted = true;
    loop.trace("{} hears {} accepted as {}", name, event.decision.key, name_of(event.trigger));
  } else {
    attempt.trigger = event.trigger;
    attempt.complete = event.complete;
    loop.trace("{} hears {} saved as {}", name, event.decision.key, name_of(event.trigger));
  }
  on_news_(attempt);
}

Reader::Reader(SimNetwork& network, const Config& config, const ArchiveFolders& archive)
    : config_(config),
      world_(network.start(network.add_client("reader"))),
      session_(world_, config),
      blobs_(BlobStore::create(world_, config, {.dials_on_demand = true, .yields_to_writes = true})),
      source_(*blobs_, archive) {
  world_.run(*this);
}

Machine& Reader::owner(Peer peer) {
  return session_.owns(peer) ? static_cast<Machine&>(session_) : *blobs_;
}

void Reader::read(RunNumber first_run, RecordQuery query, ReadObserver& observer) {
  PLUCK_CHECK(idle());
  observer_ = &observer;
  query_ = std::move(query);
  run_ = first_run;
  error_.reset();
  session_.ask_head([this](const Head& head) {
    head_ = head;
    observer_->on_head(head);
  });
  world_.wake();
}

void Reader::find_copies(const BlobRef& blob, std::function<void(std::vector<StorageId>)> done) {
  blobs_->find_copies(blob, std::move(done));
  world_.wake();
}

Instant Reader::step() {
  blobs_->step();
  while (head_) {
    const Result<bool> moved = advance();
    if (!moved || run_ > head_->state.run) {
      error_ = moved ? std::nullopt : std::optional(moved.error());
      reading_.reset();
      head_.reset();
      observer_ = nullptr;
    } else if (!*moved) {
      break;
    }
  }
  return std::min(session_.step(), blobs_->step());
}

/// Says whether it got any further.
Result<bool> Reader::advance() {
  if (run_ > head_->state.run) {
    return false;
  }
  if (is_released(head_->state, run_) || head_->state.skipped.contains(run_)) {
    ++run_;
    return true;
  }
  if (!reading_) {
    reading_.reset(new Reading{RunLookup(source_, *head_, run_, settings_of(config_))});
  }
  return advance(*reading_);
}

Result<bool> Reader::advance(Reading& reading) {
  if (!reading.run) {
    const std::optional<Result<RunInfo>> found = reading.lookup.poll();
    if (!found) {
      return false;
    }
    PLUCK_TRY(*found);
    reading.run = **found;
    reading.scan.emplace(source_, *reading.run, query_);
    reading.samples = SampleReader::create(source_, reading.run->settings.detector);
  }
  while (reading.samples->has_room()) {
    std::optional<Record> record = reading.scan->next();
    if (!record) {
      break;
    }
    reading.samples->add(std::move(*record));
  }
  if (reading.scan->error()) {
    return tl::unexpected(*reading.scan->error());
  }
  if (!reading.scan->finished() || !reading.samples->idle()) {
    return reading.samples->deliver(*observer_);
  }
  observer_->on_losses(run_, reading.scan->take_losses());
  observer_->on_losses(run_, reading.samples->losses());
  observer_->end_run(*reading.run, query_);
  reading_.reset();
  ++run_;
  return true;
}

}  // namespace pluck::sim
