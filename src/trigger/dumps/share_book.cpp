#include "trigger/dumps/share_book.h"

#include "log/hole.h"

namespace pluck {

bool ShareBook::Volume::is_secured() const {
  return !has_rings || std::ranges::all_of(shares, [](const Share& share) {
    // An abandoned share's report is not its own node's, which may still come back.
    return share.is_abandoned ? share.is_excluded : share.report.is_secured;
  });
}

bool ShareBook::Volume::is_written() const {
  return std::ranges::all_of(
      shares, [](const Share& share) { return share.is_abandoned || share.report.is_written; });
}

std::optional<std::vector<const ShareContents*>> ShareBook::Volume::contents() const {
  std::vector<const ShareContents*> all;
  for (const Share& share : shares) {
    if (!share.report.contents) {
      return std::nullopt;
    }
    all.push_back(&*share.report.contents);
  }
  return all;
}

ShareBook::ShareBook(const TriggerContext& context, const LogWriter& log, const ReadoutWatch& readouts,
                     const ReadoutPromises& promises)
    : context_(context),
      log_(log),
      readouts_(readouts),
      promises_(promises),
      lines_(context),
      held_(context.config.nodes_of(Role::readout).size()) {
  for (const OpenDump& dump : log.state().dumps.open) {
    if (!volumes_.contains(volume_of(dump))) {
      plan(volume_of(dump));
    }
  }
}

void ShareBook::plan(VolumeId id) {
  const LogState& state = log_.state();
  Volume before = std::move(volumes_[id]);
  volumes_.erase(id);
  std::map<ShareName, ShareReport> progress;
  for (Share& share : before.shares) {
    assign(share, std::nullopt);
    progress[share.plan.order.share] = share.report;
  }
  if (!has_open_dump(state, id)) {
    return;
  }
  Volume& volume = volumes_[id];
  volume.ends_by = context_.world.now() + max_dump_lead;
  volume.accepted = before.accepted;
  volume.passed = before.passed;
  volume.ordered = before.ordered;
  bool is_written = true;
  for (const OpenDump& dump : state.dumps.open) {
    if (volume_of(dump) == id) {
      volume.accepted = volume.accepted.value_or(std::pair(context_.world.now(), dump.accepted_at));
      volume.ordered.add(dump.ordered);
      volume.last_dump = dump.accepted.trigger;
      is_written = is_written && dump.written_at;
      if (dump.written_at) {
        volume.passed = std::max(volume.passed, detector_of(dump).time_of(samples_of(dump).end));
      }
      volume.has_rings = have_the_same_samples(dump.run.start.settings, settings_of(context_.config)) &&
                         dump.readout.layout == state.readout.layout &&
                         dump.readout.nodes == state.readout.nodes;
    }
  }
  for (PlannedShare& planned : plan_shares(state.dumps.open, id, context_.config.ring_length())) {
    ShareReport report = progress[planned.order.share];
    volume.shares.push_back(
        {.plan = std::move(planned), .has_written = is_written, .report = std::move(report)});
  }
  for (Share& share : volume.shares) {
    choose_holder(volume, share);
  }
}

/// Clocks that step ahead end no window: the links may keep the true time, or return to it (T5). A later
/// leader cannot know how long ago the dump was accepted, so it counts from its own start.
Duration ShareBook::time_left(const Volume& volume, const Share& share) const {
  const Instant now = context_.world.now();
  const auto [known_at, accepted_at] = volume.accepted.value();
  const DetectorTime surely = accepted_at + (now - known_at);
  const DetectorTime reached = std::max(volume.passed, std::min(readouts_.detector_now(), surely));
  return std::min(share.plan.end - reached, volume.ends_by - now);
}

/// Whether its node may hold samples for it that are on no disk, and are still wanted.
bool ShareBook::is_owed(const Volume& volume, const Share& share) const {
  const uint32_t own = share.plan.order.share.readout;
  return volume.ordered.contains(own) && !share.has_written &&
         !promises_.is_dump_written_off(own, volume.last_dump) && !share.is_excluded;
}

void ShareBook::choose_holder(const Volume& volume, Share& share) {
  const uint32_t own = share.plan.order.share.readout;
  const bool is_over = time_left(volume, share) <= 0s;
  share.is_excluded = std::ranges::all_of(share.plan.order.wanted, [this](const Piece& piece) {
    return (RangeSet<LinkId>{{piece.links}} - log_.state().excluded).empty();
  });
  share.is_awaited =
      volume.has_rings && readouts_.is_given_up(own) && !share.is_abandoned && is_owed(volume, share);
  share.is_given_up = !volume.has_rings || (readouts_.is_given_up(own) && !share.is_awaited);
  share.is_abandoned = !volume.has_rings || (share.is_given_up && is_over);
  if (share.is_abandoned && !volume.ordered.contains(own)) {
    if (share.holder || !share.report.contents) {
      assign(share, std::nullopt);
      share.report = report_of_nothing(share.plan);
    }
  } else if (const std::optional<uint32_t> holder = share.is_abandoned ? find_stand_in(share) : own;
             holder != share.holder) {
    assign(share, holder);
  }
}

bool ShareBook::only_waits() const {
  return std::ranges::all_of(volumes_, [this](const auto& entry) {
    const Volume& volume = entry.second;
    return std::ranges::any_of(volume.shares, &Share::is_awaited) &&
           std::ranges::all_of(volume.shares, [&](const Share& share) {
             return share.is_awaited ? time_left(volume, share) <= 0s : share.report.contents.has_value();
           });
  });
}

/// Neighbours tend to fail together, so the search begins far from the share's own node.
std::optional<uint32_t> ShareBook::find_stand_in(const Share& share) const {
  const size_t nodes = held_.size();
  const size_t first = share.holder && share.holder != share.plan.order.share.readout
                           ? *share.holder
                           : share.plan.order.share.readout + nodes / 2;
  for (size_t turn = 0; turn < nodes; ++turn) {
    if (const uint32_t node = (first + turn) % nodes;
        !readouts_.is_given_up(node) && !lines_.is_silent(node)) {
      return node;
    }
  }
  return std::nullopt;
}

void ShareBook::assign(Share& share, std::optional<uint32_t> holder) {
  const ShareName& name = share.plan.order.share;
  if (share.holder) {
    held_[*share.holder].erase(name);
    lines_.note_news(*share.holder);
  }
  share.holder = holder;
  share.report = {.written_bytes = share.report.written_bytes, .copied_bytes = share.report.copied_bytes};
  if (holder) {
    held_[*holder][name] = &share;
    share.ordered_in = lines_.note_news(*holder);
  }
}

void ShareBook::on_reports(uint32_t writer, DumpReports reports) {
  if (reports.epoch != log_.epoch() || writer >= held_.size() || !lines_.on_reports(writer, reports)) {
    return;
  }
  for (ShareReport& report : reports.shares) {
    const auto held = held_[writer].find(report.share);
    if (held != held_[writer].end() && reports.serial >= held->second->ordered_in) {
      report.written_bytes = std::min(report.written_bytes, held->second->plan.bytes);
      report.copied_bytes = std::min(report.copied_bytes, report.written_bytes);
      Volume& volume = volumes_.at(report.share.volume);
      if (report.is_written && !held->second->is_abandoned) {
        volume.passed = std::max(volume.passed, held->second->plan.end);
      }
      if (writer == report.share.readout) {
        held->second->has_written = report.is_written;
      }
      volume.ordered.add({report.share.readout, report.share.readout + 1});
      held->second->report = std::move(report);
    }
  }
}

Instant ShareBook::step() {
  for (auto& [id, volume] : volumes_) {
    for (Share& share : volume.shares) {
      choose_holder(volume, share);
      // It may have died with the disk that it has vouched for (B2).
      if (share.holder && lines_.is_silent(*share.holder)) {
        share.report.contents.reset();
      }
    }
  }
  return lines_.step([this](uint32_t writer) { return orders_for(writer); });
}

/// A node that is given up keeps its own orders, or it would drop their samples just as it returns.
DumpOrders ShareBook::orders_for(uint32_t writer) const {
  const LogState& committed = log_.committed_state();
  DumpOrders orders{.as_of = committed.lineage.position(log_.committed_place()),
                    .retired = committed.retired,
                    .drained = committed.drained};
  const auto add = [&](const Volume& volume, const Share& share, bool has_rings) {
    DumpOrder& order = orders.orders.emplace_back(share.plan.order);
    order.has_rings = has_rings;
    order.ends_in = time_left(volume, share);
  };
  const auto readout_of = [](const Share& share) { return share.plan.order.share.readout; };
  for (const auto& [id, volume] : volumes_) {
    const auto own = std::ranges::lower_bound(volume.shares, writer, {}, readout_of);
    if (volume.has_rings && own != volume.shares.end() && readout_of(*own) == writer) {
      add(volume, *own, true);
    }
  }
  for (const auto& [name, share] : held_[writer]) {
    if (share->is_abandoned) {
      add(volumes_.at(name.volume), *share, false);
    }
  }
  return orders;
}

DumpProgress ShareBook::progress_of(const OpenDump& dump) const {
  DumpProgress progress{dump.accepted.trigger};
  const auto volume = volumes_.find(volume_of(dump));
  // Its record only awaits the commit.
  if (volume == volumes_.end()) {
    progress.bytes = detector_of(dump).module_bytes(samples_of(dump)) * dump.accepted.modules.size();
    progress.copied_bytes = progress.written_bytes = progress.bytes;
    return progress;
  }
  const bool is_all_written = std::ranges::all_of(log_.state().dumps.open, [&](const OpenDump& each) {
    return each.written_at || volume_of(each) != volume->first;
  });
  for (const Share& share : volume->second.shares) {
    progress.bytes += share.plan.bytes;
    // What an abandoned share lacks is a gap. A new leader has the log's word before it has the reports.
    const bool is_written = share.is_abandoned || is_all_written;
    progress.written_bytes += is_written ? share.plan.bytes : share.report.written_bytes;
    progress.copied_bytes += share.report.copied_bytes;
    if (const uint32_t readout = share.plan.order.share.readout; !share.report.contents) {
      progress.awaited.add({readout, readout + 1});
      if (share.is_given_up || lines_.is_silent(readout)) {
        progress.silent.add({readout, readout + 1});
      }
      progress.trouble = progress.trouble.empty() ? share.report.trouble : progress.trouble;
    }
  }
  return progress;
}

}  // namespace pluck
