#include "sim/faults.h"

#include "format/dump_manifest.h"
#include "format/readout_messages.h"
#include "storage/segment_format.h"

namespace pluck::sim {
namespace {

bool has_unstamped_segments(const SimDisk::Files& files) {
  const auto is_segment = [](const auto& file) { return SegmentName::parse(file.first).has_value(); };
  const auto is_stamp = [](const auto& file) {
    return file.first.starts_with("stamp-") && !file.second.bytes.empty();
  };
  return std::ranges::any_of(files, is_segment) && std::ranges::none_of(files, is_stamp);
}

}  // namespace

void Faults::end_after(Duration length, std::function<void()> undo) {
  undos_[++next_undo_] = std::move(undo);
  loop_.after(length, [this, number = next_undo_] {
    if (const auto due = undos_.extract(number)) {
      due.mapped()();
    }
  });
}

void Faults::heal() {
  loop_.trace("FAULT: all end");
  ambushes_.clear();
  witnesses_.answers.refusals.note_healed();
  for (const auto& [number, undo] : std::exchange(undos_, {})) {
    undo();
  }
}

void Faults::excuse(NodeId place, Duration length) {
  if (const auto readout = index_of(peer_of(place), config_.nodes_of(Role::readout))) {
    witnesses_.gaps.note_unreachable(*readout, length);
  } else if (const auto storage = index_of(peer_of(place), config_.nodes_of(Role::storage))) {
    witnesses_.gaps.note_storage_trouble(StorageId{*storage}, length);
  }
  excuse_refusals(place, length);
}

void Faults::excuse_refusals(NodeId place, Duration length) {
  const auto is = [&](Role role) { return index_of(peer_of(place), config_.nodes_of(role)).has_value(); };
  RefusalChecker& refusals = witnesses_.answers.refusals;
  if (is(Role::readout)) {
    refusals.note_readout_trouble(length);
  } else if (is(Role::storage)) {
    refusals.note_storage_trouble(length);
  } else if (is(Role::trigger)) {
    refusals.note_leader_trouble(length);
  }
}

/// Before the disk changes. A blob that no node has acknowledged yet may be on its way to this one.
void Faults::excuse_only_copies(StorageId node) {
  const Copies& copies = witnesses_.copies;
  for (const auto& [id, bytes] : copies.sent({BlobId{}, BlobId{UINT64_MAX, UINT64_MAX}})) {
    if (DumpSeries::of(id) && (copies.must_keep(node, id) || copies.nodes_that_synced({.id = id}) == 0) &&
        !copies.is_kept(id, std::span(&node, 1))) {
      witnesses_.gaps.note_only_copy_lost(id.writer % DumpSeries::max_readouts);
    }
  }
}

void Faults::crash(const Node& node, Duration length) {
  loop_.trace("FAULT: {} is killed for {:.3f} s", node.name, seconds(length));
  excuse(node.id, length);
  if (node.role == Role::link) {
    witnesses_.gaps.note_links_killed(node.index, length);
  }
  cluster_.crash(node);
  end_after(length, [this, &node] { cluster_.start(node); });
}

void Faults::pause(NodeId place, Duration length) {
  loop_.trace("FAULT: {} is frozen for {:.3f} s", name(place), seconds(length));
  excuse(place, length);
  if (const auto link = index_of(peer_of(place), config_.nodes_of(Role::link))) {
    witnesses_.gaps.note_links_frozen(*link, length);
  }
  SimWorld& world = cluster_.network.world(place);
  world.pause();
  end_after(length, [&world] { world.resume(); });
}

void Faults::starve(const Node& node, int64_t stretch, Duration length) {
  loop_.trace("FAULT: {} is {} times as slow for {:.3f} s", node.name, stretch, seconds(length));
  SimWorld& world = cluster_.world(node);
  world.set_stretch(stretch);
  excuse_refusals(node.id, length);
  end_after(length, [&world] { world.set_stretch(1); });
}

void Faults::stutter(const Node& node, Duration halt, Duration run, Duration length) {
  const auto is_over = std::make_shared<bool>();
  end_after(length, [is_over] { *is_over = true; });
  halt_again(node.id, halt, run, is_over);
}

void Faults::halt_again(NodeId place, Duration halt, Duration run, const std::shared_ptr<bool>& is_over) {
  if (!*is_over) {
    pause(place, halt);
    loop_.after(halt + run, [=, this] { halt_again(place, halt, run, is_over); });
  }
}

void Faults::power_off(const std::string& host, Duration length) {
  loop_.trace("FAULT: the host of {} has no power for {:.3f} s", host, seconds(length));
  cluster_.power_off(host);
  for (const Node& node : config_.nodes) {
    if (node.host == host) {
      crash(node, length);
    }
    if (node.host == host && node.role == Role::readout) {
      witnesses_.gaps.note_memory_lost(node.index, length);
    }
  }
}

void Faults::cut(NodeId from, NodeId to, Duration length) {
  loop_.trace("FAULT: {} cannot reach {} for {:.3f} s", name(from), name(to), seconds(length));
  witnesses_.gaps.note_cut(from, to, length);
  excuse_refusals(from, length);
  excuse_refusals(to, length);
  cluster_.network.cut(from, to);
  end_after(length, [=, this] { cluster_.network.heal(from, to); });
}

void Faults::isolate(NodeId place, Duration length) {
  loop_.trace("FAULT: {} is cut off for {:.3f} s", name(place), seconds(length));
  excuse(place, length);
  cluster_.network.isolate(place);
  cluster_.etcd.cut_off.insert(place);
  end_after(length, [=, this] {
    cluster_.etcd.cut_off.erase(place);
    for (NodeId other; other.value < cluster_.network.size(); ++other) {
      cluster_.network.heal(place, other);
      cluster_.network.heal(other, place);
    }
  });
}

void Faults::knock_out(const Node& node, Duration length) {
  switch (loop_.random().below(4)) {
    case 0:
      return crash(node, length);
    case 1:
      return pause(node.id, length);
    case 2:
      return isolate(node.id, length);
    default:
      return power_off(node.host, length);
  }
}

void Faults::delay(NodeId place, Duration extra, Duration length) {
  loop_.trace("FAULT: {} sends {:.3f} s late for {:.3f} s", name(place), seconds(extra), seconds(length));
  excuse(place, length + extra);
  cluster_.network.set_delay(place, extra);
  end_after(length, [=, this] { cluster_.network.set_delay(place, 0s); });
}

void Faults::reset_a_connection(NodeId place) {
  SimWorld& world = cluster_.network.world(place);
  if (const auto peers = world.open_peers(); !peers.empty()) {
    loop_.trace("FAULT: a connection of {} is reset", name(place));
    const auto [thread, peer] = loop_.random().pick(peers);
    thread->close(peer);
  }
}

void Faults::lose_packets(double loss, Duration length) {
  loop_.trace("FAULT: {} of packets are lost for {:.3f} s", loss, seconds(length));
  for (const Node& node : config_.nodes_of(Role::storage)) {
    excuse(node.id, length);
  }
  cluster_.network.conditions.loss = loss;
  end_after(length, [this] { cluster_.network.conditions.loss = 0; });
}

void Faults::lose_packets_to(NodeId place, double loss, Duration length) {
  loop_.trace("FAULT: {} of packets to {} are lost for {:.3f} s", loss, name(place), seconds(length));
  cluster_.network.set_incoming_loss(place, loss);
  end_after(length, [=, this] { cluster_.network.set_incoming_loss(place, 0); });
}

void Faults::drop_large_packets(const std::string& host, size_t bytes, Duration length) {
  loop_.trace("FAULT: {} drops what has over {} bytes for {:.3f} s", host, bytes, seconds(length));
  for (const Node& node : config_.nodes_of(Role::readout)) {
    if (node.host == host) {
      excuse(node.id, length);
    }
  }
  cluster_.network.set_largest_message(host, bytes);
  end_after(length, [=, this] { cluster_.network.set_largest_message(host, SIZE_MAX); });
}

void Faults::skew_clock(const std::string& host, Duration offset) {
  loop_.trace("FAULT: the clock of {} is off by {:.3f} s", host, seconds(offset));
  witnesses_.answers.refusals.note_clock(host, offset);
  for (const Node& node : config_.nodes_of(Role::readout)) {
    if (node.host == host) {
      witnesses_.gaps.note_skew(node.index, offset);
    }
  }
  skews_[host] = offset;
  cluster_.network.set_clock_offset(host, offset);
}

void Faults::jump_clock(const std::string& host, Duration offset, Duration length) {
  loop_.trace("FAULT: the clock of {} jumps by {:.3f} s for {:.3f} s", host, seconds(offset),
              seconds(length));
  set_clock(host, skews_[host] + offset);
  end_after(length, [=, this] { set_clock(host, skews_[host]); });
}

void Faults::set_clock(const std::string& host, Duration offset) {
  witnesses_.answers.refusals.note_clock(host, offset);
  for (const Node& node : config_.nodes_of(Role::readout)) {
    if (node.host == host) {
      witnesses_.gaps.note_clock(node.index, offset);
    }
  }
  cluster_.network.set_clock_offset(host, offset);
}

void Faults::slow_clock(const std::string& host, double rate, Duration length) {
  loop_.trace("FAULT: the clock of {} runs at {:.2f} of its speed", host, rate);
  jump_clock(host, 0s, length);
  const auto is_over = std::make_shared<bool>();
  end_after(length, [is_over] { *is_over = true; });
  lose_time(host, rate, loop_.elapsed(), is_over);
}

/// In steps that are shorter than those of a link.
void Faults::lose_time(const std::string& host, double rate, Duration since,
                       const std::shared_ptr<bool>& is_over) {
  if (!*is_over) {
    set_clock(host, skews_[host] - from_seconds(seconds(loop_.elapsed() - since) * (1 - rate)));
    loop_.after(1ms, [=, this] { lose_time(host, rate, since, is_over); });
  }
}

void Faults::stop_etcd(Duration length) {
  loop_.trace("FAULT: etcd is down for {:.3f} s", seconds(length));
  witnesses_.answers.refusals.note_leader_trouble(length);
  cluster_.etcd.available = false;
  end_after(length, [this] { cluster_.etcd.available = true; });
}

void Faults::cut_from_etcd(NodeId node, Duration length) {
  loop_.trace("FAULT: {} cannot reach etcd for {:.3f} s", name(node), seconds(length));
  witnesses_.answers.refusals.note_leader_trouble(length);
  cluster_.etcd.cut_off.insert(node);
  end_after(length, [=, this] { cluster_.etcd.cut_off.erase(node); });
}

void Faults::shake_etcd(Duration length) {
  loop_.trace("FAULT: etcd is shaky for {:.3f} s", seconds(length));
  witnesses_.answers.refusals.note_leader_trouble(length);
  cluster_.etcd.timeouts = loop_.random().one_of({0.02, 0.2, 0.6});
  cluster_.etcd.stale_reads = loop_.random().one_of({0.0, 0.1, 0.9});
  end_after(length, [this] { cluster_.etcd.timeouts = cluster_.etcd.stale_reads = 0; });
}

void Faults::replace_etcd(Duration length) {
  end_after(length, [this] {
    loop_.trace("FAULT: etcd is new and empty");
    cluster_.etcd.replace();
  });
  stop_etcd(length);
}

Faults::DiskTrouble Faults::any_disk_trouble() {
  return static_cast<DiskTrouble>(loop_.random().below(static_cast<uint64_t>(DiskTrouble::small) + 1));
}

void Faults::trouble_disk(StorageId node, DiskTrouble trouble, Duration length) {
  constexpr std::array words{"is full", "is read-only",   "fails writes",   "fails reads",    "is slow",
                             "hangs",   "hangs in reads", "is not mounted", "has little room"};
  loop_.trace("FAULT: the disk of storage-{} {} for {:.3f} s", node, words.at(static_cast<size_t>(trouble)),
              seconds(length));
  witnesses_.gaps.note_storage_trouble(node, length);
  if (trouble == DiskTrouble::full || trouble == DiskTrouble::small) {
    witnesses_.answers.refusals.note_small_disk(length);
  }
  witnesses_.answers.refusals.note_storage_trouble(length);
  SimDisk& disk = cluster_.disk(node);
  SimDiskConditions& conditions = disk.conditions;
  switch (trouble) {
    case DiskTrouble::full:
      conditions.capacity = disk.used_bytes() + loop_.random().below(16 * block_bytes);
      break;
    case DiskTrouble::read_only:
      conditions.read_only = true;
      break;
    case DiskTrouble::failing_writes:
      conditions.write_errors = loop_.random().one_of({0.05, 0.5, 1.0});
      break;
    case DiskTrouble::failing_reads:
      conditions.read_errors = loop_.random().one_of({0.05, 0.5, 1.0});
      break;
    case DiskTrouble::slow:
      conditions.delay = loop_.random().spread(5ms, 300ms);
      break;
    case DiskTrouble::hung:
      conditions.hung = true;
      break;
    case DiskTrouble::hung_reads:
      conditions.reads_hang = true;
      break;
    case DiskTrouble::unmounted:
      conditions.unmounted = true;
      break;
    case DiskTrouble::small:
      conditions.capacity = disk.used_bytes() + loop_.random().between(2 << 20, 6 << 20);
  }
  end_after(length, [&conditions] { conditions = {}; });
}

void Faults::snapshot_disk(StorageId node) {
  if (!has_misplaced_folder_) {
    snapshots_[node] = cluster_.disk(node).files;
  }
}

bool Faults::lose_disk(StorageId node, DiskLoss loss, std::optional<Duration> downtime) {
  if (has_misplaced_folder_ || lost_disk_.value_or(node) != node) {
    return false;
  }
  constexpr std::array words{"wiped", "rolled back", "damaged"};
  loop_.trace("FAULT: the disk of storage-{} is {}", node, words.at(static_cast<size_t>(loss)));
  lost_disk_ = node;
  excuse_only_copies(node);
  if (downtime) {
    crash(config_.nodes_of(Role::storage)[node.value], *downtime);
  }
  if (!downtime || loss == DiskLoss::damaged) {
    witnesses_.copies.distrust(node);
  }
  if (loss == DiskLoss::damaged) {
    cluster_.disk(node).damage();
  } else {
    cluster_.disk(node).roll_back(loss == DiskLoss::wiped ? SimDisk::Files{} : snapshots_[node]);
    witnesses_.copies.note_taken_from(node);
  }
  // A running node cannot tell whose segments these are (S5). Its alarm asks the operator for a restart.
  if (!downtime && loss == DiskLoss::rolled_back && has_unstamped_segments(snapshots_[node])) {
    end_after(2s, [this, node] { crash(config_.nodes_of(Role::storage)[node.value], 1ms); });
  }
  return true;
}

void Faults::misplace_folder(StorageId node, const SimDisk::Files& folder, Duration length) {
  if (has_misplaced_folder_ || lost_disk_.value_or(node) != node) {
    return;
  }
  loop_.trace("FAULT: storage-{} has a folder from elsewhere for {:.3f} s", node, seconds(length));
  has_misplaced_folder_ = true;
  const auto restart_on = [this, node](const SimDisk::Files& files) {
    lost_disk_ = node;
    excuse_only_copies(node);
    crash(config_.nodes_of(Role::storage)[node.value], 1ms);
    cluster_.disk(node).roll_back(files);
  };
  end_after(length, [=, this, own = cluster_.disk(node).files] {
    witnesses_.copies.require_untouched(node, folder);
    has_misplaced_folder_ = false;
    restart_on(own);
  });
  restart_on(folder);
}

void Faults::trouble_archive(ArchiveTrouble trouble, Duration length) {
  using Health = ArchiveFolders::Folder::Health;
  constexpr std::array words{"fails", "hangs", "has namesakes", "sees blobs vanish and return"};
  loop_.trace("FAULT: the archive {} for {:.3f} s", words.at(static_cast<size_t>(trouble)), seconds(length));
  ArchiveFolders& archive = *cluster_.archive;
  if (trouble == ArchiveTrouble::namesakes || trouble == ArchiveTrouble::flickering) {
    bool& is_on = trouble == ArchiveTrouble::namesakes ? archive.has_namesakes : archive.blobs_flicker;
    is_on = true;
    end_after(length, [&is_on] { is_on = false; });
    return;
  }
  Health& health = loop_.random().pick(archive.both).health;
  health = trouble == ArchiveTrouble::hung ? Health::hung : Health::failing;
  end_after(length, [&health] { health = Health::well; });
}

void Faults::garble_replies(double chance, Duration length) {
  loop_.trace("FAULT: {} of readout replies are garbled for {:.3f} s", chance, seconds(length));
  garbled_ = chance;
  end_after(length, [this] { garbled_ = 0; });
}

void Faults::withhold(MessageKind kind, NodeId to, Duration length) {
  loop_.trace("FAULT: {} gets no message of kind {} for {:.3f} s", name(to), kind, seconds(length));
  withheld_ = {kind, to};
  end_after(length, [this] { withheld_.reset(); });
}

void Faults::ambush(MessageKind kind, std::function<void(NodeId, NodeId)> strike) {
  ambushes_[kind] = std::move(strike);
}

void Faults::on_transmit(NodeId from, NodeId to, std::vector<Message>& messages) {
  const Message message = messages.front();
  if (const auto ambush = ambushes_.extract(message.kind)) {
    end_after(loop_.random().spread(10us, 3ms), [=, strike = ambush.mapped()] { strike(from, to); });
  }
  if (message.kind == Fetched::kind) {
    if (last_reply_ && loop_.random().chance(garbled_)) {
      garble(messages);
    }
    last_reply_ = message;
  }
  if (withheld_ == std::pair(message.kind, to)) {
    messages.clear();
  }
}

void Faults::garble(std::vector<Message>& messages) {
  Message& reply = messages.front();
  Fetched other = decode<Fetched>(last_reply_->body.view(), last_reply_->version).value();
  std::string bytes(reply.payload.text());
  switch (loop_.random().below(5)) {
    case 0:
      messages.push_back(Message(reply));
      break;
    case 1:
      messages.clear();
      break;
    case 2:
      reply = *last_reply_;
      break;
    case 3:
      other.request = decode<Fetched>(reply.body.view(), reply.version).value().request;
      reply = {Fetched::kind, encode(other, reply.version), last_reply_->payload, reply.version};
      break;
    default:
      std::ranges::reverse(bytes);
      reply.payload = Bytes::copy_of(bytes);
  }
}

}  // namespace pluck::sim
