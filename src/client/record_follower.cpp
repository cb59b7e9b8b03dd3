#include "client/record_follower.h"

#include <spdlog/spdlog.h>

namespace pluck {
namespace {

constexpr size_t batch_records = 16384;
constexpr size_t batch_bytes = 64U << 20;
constexpr Duration ask_for_head_every = 50ms;

}  // namespace

Result<RecordFollower> RecordFollower::open(Reader& reader, RecordQuery query, FollowOptions options) {
  if (options.from_now && options.first_run) {
    return bad_input("follow either from a run or from now");
  }
  query.unsaved = RecordQuery::Unsaved::skip;
  RecordFollower follower(reader, std::move(query), options);
  const Result<RunNumber> first = options.first_run ? *options.first_run : reader.latest_run();
  if (!first && options.forever && reader.runs().map(&std::vector<RunSummary>::empty).value_or(false)) {
    return follower;
  }
  PLUCK_TRY(first);
  follower.left_ = *first - 1;
  const Result<RunWatch*> followed = follower.follow(*first);
  PLUCK_TRY(followed);
  PLUCK_TRY(follower.query_.check_fits((*followed)->run()));
  if ((*followed)->run().stands_alone()) {
    if (options.forever) {
      return bad_input("only a cluster can be followed for ever");
    }
    PLUCK_TRY(follower.list_runs());
    follower.is_archive_ = true;
  }
  PLUCK_TRY(options.from_now ? follower.skip_to_now() : Result<>());
  return follower;
}

Result<> RecordFollower::skip_to_now() {
  const RunWatch& latest = followed_.begin()->second;
  PLUCK_TRY(latest.check_can_follow());
  const Result<Head> head = reader_.head_for(latest.run());
  PLUCK_TRY(head);
  next_page_ = head->place.page + 1;
  if (!head->state.draining.empty()) {
    left_ = std::min(left_, head->state.draining.ranges.front().begin - 1);
  }
  for (const OpenDump& dump : head->state.dumps.open) {
    if (const RunNumber run = run_of(dump.accepted.trigger); run <= left_ && !is_archive_) {
      await_dumps(run, open_dumps_of(head->state, run));
    }
  }
  return follow(left_ + 1).map([](RunWatch* /*run*/) {});
}

Result<RunWatch*> RecordFollower::follow(RunNumber run) {
  if (!followed_.contains(run)) {
    Result<RunWatch> watch = RunWatch::open(reader_, run);
    PLUCK_TRY(watch);
    followed_.emplace(run, std::move(*watch));
  }
  return &followed_.at(run);
}

Result<> RecordFollower::list_runs() {
  return reader_.runs().map([this](const std::vector<RunSummary>& runs) {
    std::ranges::transform(runs, std::inserter(listed_runs_, listed_runs_.end()), &RunSummary::run);
  });
}

Result<bool> RecordFollower::follow_next_run() {
  PLUCK_TRY(look_for_dumps());
  if (!is_archive_ && listed_runs_.upper_bound(left_) == listed_runs_.end()) {
    // Before the first run there is no latest one.
    const Result<RunNumber> latest = left_ == RunNumber{} ? RunNumber{max_run_number} : reader_.latest_run();
    PLUCK_TRY(latest);
    if (*latest > left_ + 1) {
      PLUCK_TRY(list_runs());  // A salvage skips numbers.
    } else {
      listed_runs_.insert(*latest);
    }
  }
  const auto next = listed_runs_.upper_bound(left_);
  if (next == listed_runs_.end()) {
    return false;
  }
  left_ = *next - 1;
  return follow(*next).map([](RunWatch* /*run*/) { return true; });
}

Result<std::vector<Record>> RecordFollower::next() {
  for (;;) {
    if (!order_.empty()) {
      if (Result<std::vector<Record>> records = look_up_some(); !records || !records->empty()) {
        return records;
      }
    } else if (oldest_has_ended_) {
      PLUCK_TRY(leave_oldest_run());
    } else if (followed_.contains(left_ + 1)) {
      PLUCK_TRY(read_order());
    } else if (const Result<bool> goes_on = follow_next_run(); !goes_on.value_or(false)) {
      PLUCK_TRY(goes_on);
      order_dumps_through(PageNumber{UINT64_MAX});
      if (!options_.forever && order_.empty() && awaited_dumps_.empty()) {
        return whole_.map([] { return std::vector<Record>(); });
      }
      rest();
    }
  }
}

void RecordFollower::await_dumps(RunNumber run, const RangeSet<uint64_t>& numbers) {
  if (const RangeSet<uint64_t> wanted = numbers & query_.from(1).numbers; !wanted.empty()) {
    awaited_dumps_[run] = wanted;
  }
}

Result<> RecordFollower::look_for_dumps() {
  for (const auto& [number, awaited] : std::exchange(awaited_dumps_, {})) {
    const Result<Head> head = is_archive_ ? Head{} : reader_.head_for({.number = number});
    PLUCK_TRY(head);
    for (const OpenDump& dump : head->state.dumps.open) {
      const uint64_t trigger = number_of(dump.accepted.trigger);
      if (run_of(dump.accepted.trigger) == number && awaited.contains(trigger) &&
          query_.matches(dump.accepted, dump.run.start.settings.detector)) {
        awaited_dumps_[number].add({trigger, trigger + 1});
      }
    }
    const RecordQuery settled{.numbers = awaited - open_dumps_of(head->state, number)};
    if (settled.numbers.empty()) {
      continue;
    }
    const Result<RunInfo> run = reader_.find_run(number);
    PLUCK_TRY(run);
    Losses losses;
    const auto note = [this](const Record& record) {
      late_dumps_.emplace(record.dump ? record.dump->saved_in : PageNumber{}, record.accepted.trigger);
      return Result<>();
    };
    PLUCK_TRY(reader_.read_records(*run, settled, note, &losses));
    note_losses(*run, losses);
  }
  return {};
}

void RecordFollower::order_dumps_through(PageNumber page) {
  for (; !late_dumps_.empty() && late_dumps_.begin()->first <= page; late_dumps_.erase(late_dumps_.begin())) {
    order_.push_back(late_dumps_.begin()->second);
  }
}

void RecordFollower::rest() {
  reader_.work_until([&] { return std::chrono::steady_clock::now() >= ask_at_; });
  ask_at_ = std::chrono::steady_clock::now() + ask_for_head_every;
}

Result<> RecordFollower::read_order() {
  const RunWatch& oldest = followed_.begin()->second;
  const RunInfo& run = oldest.run();
  if (!oldest.has_stopped() && is_at_head_) {
    PLUCK_TRY(oldest.check_can_follow());
    rest();
  }
  // Oldest first, so that each run's head has all the pages that are read here.
  for (auto& [number, each] : followed_) {
    PLUCK_TRY(each.refresh());
  }
  PLUCK_TRY(look_for_dumps());
  open_at_end_ = run.open_dumps;
  PatientScan scan(
      reader_.blobs_of(run), run.head, std::max(next_page_, run.first_page),
      [&](const PageContents& pages) { return !pages.saved.empty() || pages.events.contains(run.number); },
      std::bind_front(&RecordFollower::note_hole, this));
  Result<> result;
  const auto wants_more = [&] { return result && !oldest_has_ended_ && order_.size() < batch_records; };
  reader_.work_until([&] {
    for (std::optional<Page> page; wants_more() && (page = scan.next());) {
      result = note_order(*page);
    }
    return !wants_more() || scan.finished();
  });
  PLUCK_TRY(scan.error() ? tl::unexpected(*scan.error()) : result);
  is_at_head_ = scan.finished();
  oldest_has_ended_ = oldest_has_ended_ || (is_at_head_ && oldest.has_stopped());
  return {};
}

Result<> RecordFollower::note_order(const Page& page) {
  order_dumps_through(page.header.number);
  const auto before = std::ssize(order_);
  const auto note = [&](const Saved& saved) {
    const RunNumber run = run_of(saved.trigger);
    if (run > left_ && (!is_archive_ || listed_runs_.contains(run)) &&
        (query_.numbers.empty() || query_.numbers.contains(number_of(saved.trigger)))) {
      order_.push_back(saved.trigger);
    }
  };
  if (!page.for_each_entry([](const Accepted& /*accepted*/) {}, note)) {
    return failure("log page {} is malformed", page.header.number);
  }
  std::sort(order_.begin() + before, order_.end());
  next_page_ = page.header.number + 1;
  oldest_has_ended_ = has_stopped(page.header.state, left_ + 1);
  if (oldest_has_ended_) {
    open_at_end_ = open_dumps_of(page.header.state, left_ + 1);
  }
  return {};
}

void RecordFollower::note_hole(const Hole& hole) {
  next_page_ = hole.contents.pages.end;
  if (!hole.contents.saved.empty()) {
    note_losses(followed_.begin()->second.run(), {.pages = {{hole.contents.pages}}});
  }
}

void RecordFollower::note_losses(const RunInfo& run, const Losses& losses) {
  if (Result<> whole = check_whole(run, losses); !whole) {
    spdlog::warn("{}", whole.error().message);
    whole_ = whole_ ? std::move(whole) : whole_;
  }
}

Result<std::vector<Record>> RecordFollower::look_up_some() {
  const RunNumber run = run_of(order_.front());
  Result<RunInfo> found = run <= left_ ? reader_.find_run(run)
                                       : follow(run).map([](const RunWatch* watch) { return watch->run(); });
  PLUCK_TRY(found);
  run_ = std::move(*found);
  std::vector<std::pair<uint64_t, size_t>> places;  // Of each trigger number in the order.
  for (size_t place = 0; place < std::min(order_.size(), most_at_once_) && run_of(order_[place]) == run;
       ++place) {
    places.emplace_back(number_of(order_[place]), place);
  }
  std::ranges::sort(places);
  RecordQuery query = query_;
  query.numbers = {};
  for (const auto& [number, place] : places) {
    query.numbers.add({number, number + 1});
  }

  std::vector<Record> records(places.size());
  size_t bytes = 0;
  const auto take = [&](Record&& record) -> Result<> {
    bytes += places.size() > 1 ? footprint(record) : 0;
    const size_t place = std::ranges::lower_bound(places, std::pair(record.number(), size_t{0}))->second;
    records[place] = std::move(record);
    return bytes <= batch_bytes ? Result<>() : failure("too many at once");
  };
  Losses losses;
  const Result<> read = reader_.read_records(run_, std::move(query), take, &losses);
  if (bytes > batch_bytes) {
    most_at_once_ = places.size() / 2;
    return std::vector<Record>();
  }
  PLUCK_TRY(read);
  most_at_once_ = std::min(bytes < batch_bytes / 4 ? 2 * most_at_once_ : most_at_once_, batch_records);
  note_losses(run_, losses);
  order_.erase(order_.begin(), order_.begin() + std::ssize(places));
  std::erase_if(records, [](const Record& record) { return !record.saved; });
  return records;
}

Result<> RecordFollower::leave_oldest_run() {
  const RunWatch& watch = followed_.begin()->second;
  const Result<Losses> tail = watch.lost_tail(watch.least_triggers() + 1, query_.numbers);
  PLUCK_TRY(tail);
  note_losses(watch.run(), *tail);
  await_dumps(watch.run().number, open_at_end_);
  followed_.erase(followed_.begin());
  ++left_;
  oldest_has_ended_ = is_at_head_ = false;
  return {};
}

Result<> RecordFollower::read_samples(std::span<const Record> records, SampleSink& sink) {
  Losses losses;
  Result<> result = samples_.read(run_, records, sink, losses);
  note_losses(run_, losses);
  return result;
}

}  // namespace pluck
