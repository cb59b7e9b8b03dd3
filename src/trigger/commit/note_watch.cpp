#include "trigger/commit/note_watch.h"

#include <algorithm>
#include <map>

namespace pluck {
namespace {

constexpr Duration note_interval = 1s;
constexpr Duration dial_patience = 250ms;
/// So that a round over many hosts is not made for each of them.
constexpr Duration least_round_interval = 20ms;
constexpr int64_t hosts_per_batch = 32;
constexpr Duration batch_interval = 100ms;
constexpr Duration stuck_after = 10s;
constexpr Duration offer_lease = 500ms;
constexpr size_t hosts_per_hurry = 2;
constexpr Duration hurry_interval = 20ms;
/// In a hurry, a host's next node is asked after this.
constexpr Duration hurried_patience = 100ms;
constexpr uint32_t own_line = most_lines - 1;

/// A trigger node is connected to these anyway.
bool is_dialled(const Node& node) {
  return node.role == Role::builder || node.role == Role::storage;
}

Peer line_to(const Node& node) {
  return peer_of(node.id, is_dialled(node) ? 0 : own_line);
}

}  // namespace

NoteWatch::NoteWatch(World& world, const Config& config) : world_(world), host_of_(config.nodes.size()) {
  std::map<std::string_view, size_t> places;
  for (const Role role :
       {Role::builder, Role::storage, Role::monitor, Role::etcd, Role::readout, Role::trigger}) {
    for (const Node& node : config.nodes_of(role)) {
      const auto [entry, is_new] = places.emplace(node.host, hosts_.size());
      if (is_new) {
        hosts_.push_back({.name = node.host});
      }
      hosts_[entry->second].nodes.push_back(&node);
      host_of_[node.id.value] = entry->second;
    }
  }
}

bool NoteWatch::owns(Peer peer) {
  return peer < first_accepted_peer && peer == peer_of(dialled_node(peer), own_line);
}

void NoteWatch::on_open(Peer peer) {
  if (peer >= first_accepted_peer) {
    return;
  }
  if (Host& host = hosts_[host_of_[dialled_node(peer).value]]; peer == line_to(*host.nodes.front())) {
    host.is_asked = false;
    host.due = next_round_ = {};
  } else if (owns(peer) && host.answers) {
    world_.close(peer);  // It was too slow to connect, and another node has stood in.
  }
}

bool NoteWatch::on_message(Peer peer, const Message& message) {
  return peer < first_accepted_peer &&
         dispatch<Noted>(
             message,
             [&](Noted noted) {
               Host& host = hosts_[host_of_[dialled_node(peer).value]];
               const bool is_current = std::exchange(host.is_asked, false) && host.asked_news == news_;
               host.answers = true;
               const bool refuses = !noted.has_taken && offered() != nullptr &&
                                    (!noted.note || offer_.lineage.explains(noted.note->position()));
               host.refuses_since = refuses ? std::min(host.refuses_since, world_.now()) : never;
               host.heard_news = host.asked_news;
               host.has_lineage = is_current && noted.has_taken;
               if (noted.note && (!host.answer || noted.note != host.answer->note)) {
                 completed_.reset();
               }
               host.taken = std::max(host.taken, noted.taken);
               host.answer = std::move(noted);
               if (host.heard_news != news_) {
                 host.due = next_round_ = {};
               }
             });
}

void NoteWatch::ask(Host& host) {
  host.asked_at = world_.now();
  if (std::exchange(host.is_asked, true)) {
    if (const Peer silent = line_to(*host.nodes.front()); owns(silent) && host.nodes.size() > 1) {
      world_.close(silent);
    }
    std::ranges::rotate(host.nodes, host.nodes.begin() + 1);
    host.answers = false;
  }
  const Peer line = line_to(*host.nodes.front());
  if (!world_.is_open(line)) {
    if (owns(line)) {
      world_.dial_once(line);
    }
    host.answers = false;
    host.due = world_.now() + dial_patience;
    return;
  }
  AskNote question;
  if (offered() != nullptr) {
    question.offer = offer_;
    if (host.has_lineage) {
      question.offer->lineage = offer_.lineage.recent();
    }
  }
  world_.send(line, question);
  // News goes to all hosts at once. They then drift apart, or each second would bring the same burst.
  const bool is_news = std::exchange(host.asked_news, news_) != news_;
  const int64_t batch = is_news ? (&host - hosts_.data()) / hosts_per_batch : 0;
  host.due = world_.now() + note_interval - batch * batch_interval % (note_interval / 2);
}

Instant NoteWatch::step() {
  const Instant now = world_.now();
  if (now < next_round_) {
    return next_round_;
  }
  next_round_ = now + note_interval;
  for (Host& host : hosts_) {
    if (is_seeking_ || offered() != nullptr || !host.answer) {
      if (now >= host.due) {
        ask(host);
      }
      next_round_ = std::min(next_round_, std::max(host.due, now + least_round_interval));
    }
  }
  return next_round_;
}

void NoteWatch::seek() {
  is_seeking_ = true;
  offers_until_ = next_round_ = {};
  for (Host& host : hosts_) {
    host = {.name = host.name, .nodes = host.nodes};
  }
}

std::vector<std::string_view> NoteWatch::unheard(const std::vector<StorageId>& out_of_service) const {
  const auto is_out = [&](const Node* node) {
    return node->role == Role::storage ? std::ranges::count(out_of_service, StorageId{node->index}) > 0
                                       : node->is_spare;
  };
  std::vector<std::string_view> names;
  for (const Host& host : hosts_) {
    if ((!host.answer || host.answer->has_taken) && !std::ranges::all_of(host.nodes, is_out)) {
      names.push_back(host.name);
    }
  }
  return names;
}

std::vector<std::pair<std::string_view, const Noted*>> NoteWatch::answers() const {
  std::vector<std::pair<std::string_view, const Noted*>> all;
  for (const Host& host : hosts_) {
    if (host.answer) {
      all.emplace_back(host.name, &*host.answer);
    }
  }
  return all;
}

const Lineage& NoteWatch::complete(const Lineage& logged) {
  if (completed_ != logged) {
    completed_ = logged;
    const Lineage before = std::exchange(whole_, logged);
    whole_.learn(before);
    for (const Host& host : hosts_) {
      if (host.answer && host.answer->note) {
        whole_.learn(host.answer->note->lineage);
      }
    }
  }
  return whole_;
}

bool NoteWatch::learn(const Lineage& logged, const Lineage& other) {
  complete(logged);
  return whole_.learn(other);
}

void NoteWatch::offer(const LogState& committed, LogPlace place) {
  HostNote next = note_of(committed, place);
  next.lineage = complete(committed.lineage);
  const bool has_moved = std::exchange(offer_.committed, place) != place;
  // The nodes may be stopped after any page of the log's end.
  if (next != offer_ || (has_moved && committed.ending != LogEnding::none) || offered() == nullptr) {
    ++news_;
    next_round_ = {};
    const bool has_same_lineage = next.lineage == offer_.lineage;
    for (Host& host : hosts_) {
      host.has_lineage = host.has_lineage && has_same_lineage;
      host.taken = has_same_lineage ? host.taken : LogPlace{};
      host.due = host.is_asked ? host.due : Instant{};
    }
    offer_ = std::move(next);
  }
  offers_until_ = world_.now() + offer_lease;
}

std::vector<std::string_view> NoteWatch::stuck() const {
  std::vector<std::string_view> names;
  for (const Host& host : hosts_) {
    if (host.answers && offered() != nullptr && host.refuses_since < world_.now() - stuck_after) {
      names.push_back(host.name);
    }
  }
  return names;
}

bool NoteWatch::has_other_hosts(const Holders& holders) const {
  return std::ranges::any_of(hosts_, [&](const Host& host) { return host.is_other_than(holders); });
}

bool NoteWatch::is_noted(LogPlace place, const Holders& holders) const {
  return std::ranges::any_of(
      hosts_, [&](const Host& host) { return host.taken >= place && host.is_other_than(holders); });
}

/// It begins at random, since neighbours in the list may be out together.
Instant NoteWatch::hurry(const Holders& holders) {
  const Instant now = world_.now();
  if (offered() == nullptr) {
    return never;
  }
  if (hurried_ == offer_.committed && now < next_hurry_) {
    return next_hurry_;
  }
  const size_t first = world_.random() % hosts_.size();
  for (size_t step = 0, asked = 0; step < hosts_.size() && asked < hosts_per_hurry; ++step) {
    Host& host = hosts_[(first + step) % hosts_.size()];
    if (host.is_other_than(holders) && (!host.is_asked || now >= host.asked_at + hurried_patience)) {
      ask(host);
      ++asked;
      hurried_ = offer_.committed;
      next_hurry_ = now + hurry_interval;
    }
  }
  return now + hurry_interval;
}

size_t NoteWatch::behind() const {
  return std::ranges::count_if(hosts_,
                               [this](const Host& host) { return host.answers && host.heard_news != news_; });
}

}  // namespace pluck
