#include "storage/inspector.h"

#include <absl/container/flat_hash_map.h>

#include <ranges>

#include "storage/scrub_rate.h"

namespace pluck {
namespace {

constexpr Duration least_listing_interval = 500ms;
constexpr Duration listing_interval_per_file = 200us;
constexpr size_t parallel_checks = 8;
/// Reads that fail for longer than this are taken for damage, and not for a disk or a controller that resets.
constexpr Duration longest_passing_trouble = 20s;

/// The burst lets a node check a small store at once when it starts.
constexpr Duration scrub_burst = 8s;
constexpr Duration scrub_pause = 5s;
/// Whatever damaged one file may have gone on to others that the round had passed.
constexpr Duration pause_after_damage = 1s;
constexpr Duration forecast_period = 1min;

}  // namespace

Inspector::Inspector(World& world, Disk& disk, Inventory& inventory, OrdersKeeper& orders)
    : world_(world),
      disk_(disk),
      inventory_(inventory),
      orders_(orders),
      scrub_place_(world, disk),
      scrub_pace_(scrub_burst),
      scrub_forecast_(forecast_period) {}

bool Inspector::knows_all_pages() const {
  return loaded_ && !listing_error_ && std::ranges::none_of(inventory_.segments(), [](const auto& entry) {
           return !entry.second.name.run && entry.second.suspect;
         });
}

bool Inspector::may_miss_pages() const {
  return std::ranges::any_of(inventory_.segments(), [](const auto& entry) {
    return !entry.second.name.run && entry.second.unreadable && !entry.second.footer;
  });
}

bool Inspector::may_regain_copies() {
  const size_t unreadable =
      std::ranges::count_if(inventory_.segments(), [](const auto& entry) { return entry.second.unreadable; });
  const auto is_forbidden = [this](const auto& entry) {
    return entry.second.unreadable && disk_.is_forbidden(entry.second.file);
  };
  // However long a file is forbidden, that is no evidence of damage.
  if (unreadable > std::exchange(unreadable_segments_, unreadable) ||
      (unreadable > 0 && std::ranges::any_of(inventory_.segments(), is_forbidden))) {
    regain_until_ = world_.now() + longest_passing_trouble;
  }
  return (unreadable > 0 && world_.now() < regain_until_) || is_regaining();
}

bool Inspector::is_regaining() const {
  return std::ranges::any_of(checks_, &SegmentCheck::is_regaining) ||
         (scrubbing_ && scrubbing_->is_regaining()) ||
         (!to_check_.empty() && to_check_.back().second == SegmentCheck::Mode::load);
}

std::optional<std::string> Inspector::trouble() const {
  const bool unreadable =
      std::ranges::any_of(inventory_.segments(), [](const auto& entry) { return entry.second.unreadable; });
  return unreadable ? read_error_ : listing_error_;
}

Instant Inspector::step(bool disk_is_busy) {
  if (!listing_ && world_.now() >= next_listing_) {
    list();
  }
  remove_released();
  run_checks();
  add_footers();
  void_footers();
  loaded_ = loaded_ || (listed_ && checks_.empty());
  return std::min(loaded_ && orders_.is_confirmed() ? scrub(disk_is_busy) : never,
                  listing_ ? never : next_listing_);
}

void Inspector::list() {
  // A listing is judged against the sizes from before it, since appends go on while it is made.
  Sizes known;
  known.reserve(inventory_.segments().size());
  for (const auto& [id, segment] : inventory_.segments()) {
    known.emplace_back(id, segment.size);
  }
  listing_ = true;
  next_listing_ = world_.now() + least_listing_interval + listing_interval_per_file * known.size();
  disk_.list([this, known = std::move(known)](const Result<std::vector<Disk::File>>& files) {
    listing_ = false;
    listing_error_.reset();
    if (files) {
      on_listed(match(*files, known));
    } else {
      listing_error_ = files.error().message;
    }
  });
}

std::vector<Disk::File> Inspector::match(std::span<const Disk::File> files, const Sizes& known) {
  absl::flat_hash_map<std::string_view, uint64_t> sizes(files.size());
  for (const Disk::File& file : files) {
    sizes.emplace(file.name, file.size);
  }
  auto was = known.begin();
  for (const auto& [id, segment] : inventory_.segments()) {
    const auto file = sizes.extract(segment.file);
    was = std::find_if(was, known.end(), [sought = id](const auto& each) { return each.first >= sought; });
    if (was == known.end() || was->first != id) {
      continue;
    }
    const uint64_t size = std::min(file ? file.mapped() : 0, max_segment_bytes);
    if (size < was->second) {
      inventory_.find_segment(id)->suspect = true;
      inventory_.find_segment(id)->is_copied_in = true;
    } else if (size > segment.size && segment.is_finished) {
      load(id, size);
    }
  }
  std::vector<Disk::File> others;
  others.reserve(sizes.size());
  for (const auto& [name, size] : sizes) {
    others.push_back({std::string(name), size});
  }
  std::ranges::sort(others, {}, &Disk::File::name);
  return others;
}

void Inspector::on_listed(std::span<const Disk::File> others) {
  voided_for_.reset();
  queue_suspects();
  may_regain_copies();  // Keeps its count up to date.

  to_remove_.clear();
  const auto is_new = [&](const Disk::File& file) {
    const std::optional<SegmentName> name = SegmentName::parse(file.name);
    return name && !is_released(*name) && file.size > 0;
  };
  if (!orders_.on_listed(others, std::ranges::any_of(others, is_new))) {
    return;
  }
  scrub_place_.on_listed(others);
  for (const Disk::File& file : others) {
    discover(file);
  }
  listed_ = listed_ || !listing_error_;
  // The folder is identified by all that is in it.
  loaded_ = loaded_ && (orders_.is_identified() || to_check_.empty());
}

void Inspector::discover(const Disk::File& file) {
  const std::optional<SegmentName> name = SegmentName::parse(file.name);
  if (!name) {
    return;
  }
  if (name->format != segment_format) {
    listing_error_ = fmt::format("{} has format {}, which this version cannot read", file.name, name->format);
  } else if (is_released(*name)) {
    to_remove_.push_back(file.name);
  } else if (file.size > 0) {
    load(inventory_.add_segment(*name, 0), std::min(file.size, max_segment_bytes));
  }
}

void Inspector::load(SegmentId id, uint64_t file_size) {
  inventory_.resize_segment(id, file_size);
  Segment& segment = *inventory_.find_segment(id);
  segment.suspect = true;
  segment.is_finished = true;
  segment.is_copied_in = listed_;
  segment.ends_in_footer = false;
  to_check_.emplace_back(id, SegmentCheck::Mode::load);
}

bool Inspector::is_released(const SegmentName& name) const {
  const std::optional<VolumeId> volume = name.holds();
  return (volume && orders_.frees(*volume, name.run_id)) ||
         (orders_.is_confirmed() && (inventory_.has_emptied(name) || inventory_.has_sifted_out(name)));
}

void Inspector::add_footers() {
  // On a full disk no leader may come without this room. A footer before zeros would be of no use.
  std::erase_if(due_footers_, [this](const SegmentCheck::DueFooter& due) {
    const Segment* open = inventory_.find_segment(due.segment);
    const bool is_reclaimed = open != nullptr && open->size == due.size && due.used_size < due.size &&
                              !orders_.refusal() && disk_.reclaim_tail(open->file, due.used_size);
    if (is_reclaimed) {
      inventory_.resize_segment(due.segment, due.used_size);
    }
    return is_reclaimed || due.entries.empty() || due.size % block_bytes != 0;
  });
  if (!orders_.is_confirmed()) {
    return;
  }
  for (SegmentCheck::DueFooter& due : std::exchange(due_footers_, {})) {
    if (const Segment* open = inventory_.find_segment(due.segment); open != nullptr && !open->damaged) {
      append_footer(disk_, inventory_, due.segment, std::move(due.entries), Disk::Lane::bulk);
    }
  }
}

void Inspector::void_footers() {
  if (!orders_.is_confirmed() || voiding_ > 0 || voided_for_ == inventory_.segments_with_losses()) {
    return;
  }
  voided_for_ = inventory_.segments_with_losses();
  for (const auto& [id, segment] : inventory_.segments()) {
    if (segment.has_lost_copies && segment.ends_in_footer) {
      ++voiding_;
      void_footer(disk_, inventory_, id, [this] { --voiding_; });
    }
  }
}

void Inspector::remove_released() {
  if (!removing_ && !to_remove_.empty()) {
    removing_ = true;
    // A file that cannot be removed shows up in the next listing.
    disk_.remove(to_remove_.back(),
                 [this, name = SegmentName::parse(to_remove_.back())](const Result<>& removed) {
                   removing_ = false;
                   if (removed && name) {
                     inventory_.note_removed(*name);
                   }
                 });
    to_remove_.pop_back();
  }
}

void Inspector::queue_suspects() {
  if (!checks_.empty() || !to_check_.empty()) {
    return;
  }
  for (const auto& [id, segment] : inventory_.segments()) {
    if (segment.suspect || segment.unreadable) {
      to_check_.emplace_back(id, SegmentCheck::Mode::scan);
    }
  }
}

bool Inspector::keep_going(SegmentCheck& check) {
  check.keep_going();
  if (check.error()) {
    read_error_ = check.error()->message;
  }
  if (std::optional<SegmentCheck::DueFooter> footer = check.take_due_footer()) {
    due_footers_.push_back(std::move(*footer));
  }
  return !check.is_finished();
}

void Inspector::run_checks() {
  checks_.remove_if([this](SegmentCheck& check) { return !keep_going(check); });
  while (checks_.size() < parallel_checks && !to_check_.empty()) {
    const auto [id, mode] = to_check_.front();
    to_check_.pop_front();
    if (inventory_.find_segment(id) != nullptr &&
        !keep_going(checks_.emplace_back(disk_, inventory_, id, mode, loaded_))) {
      checks_.pop_back();
    }
  }
}

std::optional<double> Inspector::scrub_time_left() const {
  if (!is_in_round_) {
    return rounds_ > 0 ? std::optional(0.0) : std::nullopt;
  }
  uint64_t left = 0;
  for (const SegmentId id : to_scrub_) {
    const auto segment = inventory_.segments().find(id);
    left += segment == inventory_.segments().end() ? 0 : segment->second.size;
  }
  return scrub_forecast_.time_left(left - std::min(left, scrubbed_bytes_ - scrubbed_before_segment_),
                                   scrub_clock_);
}

Instant Inspector::scrub(bool disk_is_busy) {
  const Instant now = world_.now();
  while (!scrubbing_ || !scrubbing_->is_waiting()) {
    if (const auto read = std::exchange(scrub_read_, std::nullopt)) {
      const auto [bytes, began] = *read;
      const Duration interval = scrub_interval({bytes, now - began, inventory_.stored_bytes(), disk_is_busy});
      scrub_pace_.spend(interval, began);
      scrub_clock_ += std::max(interval, now - began);
      scrub_forecast_.note(scrubbed_bytes_, scrub_clock_);
    }
    if (const Instant due = std::max(scrub_pace_.ready_at(), next_scrub_round_); now < due) {
      return due;
    }
    if (scrubbing_ && !scrubbing_->is_finished()) {
      const uint64_t bytes = scrubbing_->advance();
      scrubbed_bytes_ += bytes;
      scrub_read_ = {bytes, now};
      read_error_ = scrubbing_->error() ? scrubbing_->error()->message : read_error_;
    } else if (!scrub_next_segment()) {
      const size_t damaged = std::ranges::count_if(inventory_.segments(),
                                                   [](const auto& entry) { return entry.second.damaged; });
      next_scrub_round_ =
          now + (damaged > std::exchange(damaged_segments_, damaged) ? pause_after_damage : scrub_pause);
    }
  }
  return never;
}

/// A round leaves the segments that are begun during it to the next one, or it might never get back to the
/// old.
void Inspector::begin_round() {
  is_in_round_ = true;
  std::ranges::copy(inventory_.segments() | std::views::keys, std::back_inserter(to_scrub_));
  if (const std::optional<SegmentId> first = rounds_ == 0 ? scrub_place_.find(inventory_) : std::nullopt) {
    std::ranges::rotate(to_scrub_, std::ranges::find(to_scrub_, *first));
  }
}

bool Inspector::scrub_next_segment() {
  if (is_in_round_) {
    to_scrub_.pop_front();
  } else {
    begin_round();
  }
  while (!to_scrub_.empty() && inventory_.find_segment(to_scrub_.front()) == nullptr) {
    to_scrub_.pop_front();
  }
  if (to_scrub_.empty()) {
    is_in_round_ = false;
    ++rounds_;
    return false;
  }
  if (rounds_ == 0) {
    scrub_place_.note(inventory_.find_segment(to_scrub_.front())->name);
  }
  scrubbed_before_segment_ = scrubbed_bytes_;
  scrubbing_.emplace(disk_, inventory_, to_scrub_.front(), SegmentCheck::Mode::scan, true);
  return true;
}

}  // namespace pluck
