#include "client/record_follower.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "archive/archive_folder.h"
#include "client/archive.h"
#include "client/client.h"
#include "client/run_search.h"
#include "log/volumes.h"
#include "recall/run_place.h"
#include "records/dump_gap_search.h"

namespace pluck {
namespace {

constexpr size_t batch_records = 16384;
constexpr size_t batch_bytes = 64U << 20;

/// The one whose turn it is. There must be one.
SavingOrder& first_of(std::map<RunNumber, SavingOrder>& runs) {
  return *std::ranges::min_element(runs | std::views::values, {}, &SavingOrder::next_place);
}

/// A bare mount point says nothing about what the archive has.
Result<> check_mounted(const Head& head, RunNumber run) {
  const std::vector<std::filesystem::path> folders = place_in_history(head.state, run)->folders;
  const auto shows_its_mark = [](const FolderSearch& search) {
    return search.volumes && read_mark(search.folder);
  };
  if (folders.empty() ||
      std::ranges::any_of(search_folders(
                              folders, run, Client::default_patience, [] {}, SearchDepth::newest),
                          shows_its_mark)) {
    return {};
  }
  return failure(
      "run {} is archived, and no folder of its archive shows its mark here: mount {}, or follow from "
      "a later run",
      run, folders.front().native());
}

}  // namespace

RecordFollower::RecordFollower(Reader& reader, RecordQuery query, FollowOptions options)
    : reader_(reader),
      query_(std::move(query)),
      options_(options),
      is_archive_(dynamic_cast<Archive*>(&reader) != nullptr) {}

Result<RecordFollower> RecordFollower::open(Reader& reader, RecordQuery query, FollowOptions options) {
  if (options.from_now && options.first_run) {
    return bad_input("follow either from a run or from now");
  }
  RecordFollower follower(reader, std::move(query), options);
  if (follower.is_archive_ && options.forever) {
    return bad_input("only a cluster can be followed for ever");
  }
  const Result<RunNumber> first = options.first_run ? *options.first_run : reader.latest_run();
  if (!first && options.forever && reader.runs().map(&std::vector<RunSummary>::empty).value_or(false)) {
    return follower;
  }
  PLUCK_TRY(first);
  PLUCK_TRY(follower.is_archive_ ? follower.list_runs() : Result<>());
  PLUCK_TRY(follower.begin_at(*first));
  return follower;
}

Result<> RecordFollower::begin_at(RunNumber first) {
  Result<RunWatch> watch = RunWatch::open(reader_, first);
  if (!watch && !options_.from_now) {
    return pass_over(first, watch.error());
  }
  if (!watch && is_archive_to_blame(first, watch.error())) {
    return skip_to_now(first);
  }
  PLUCK_TRY(watch);
  PLUCK_TRY(query_.check_fits(watch->run()));
  if (options_.from_now) {
    return watch->check_can_follow().and_then([&] { return skip_to_now(first); });
  }
  PLUCK_TRY(is_archive_ ? Head() : read_head(first));
  follow(std::move(*watch));
  return {};
}

Result<> RecordFollower::skip_to_now(RunNumber latest) {
  if (is_archive_) {
    listed_runs_.clear();
    return {};
  }
  const Result<Head> head = read_head(latest);
  PLUCK_TRY(head);
  const LogState& state = head->state;
  RangeSet<RunNumber> unfinished = state.draining;
  unfinished.add({state.run, has_stopped(state, state.run) ? state.run : state.run + 1});
  for (const OpenDump& dump : state.dumps.open) {
    unfinished.add({run_of(dump.accepted.trigger), run_of(dump.accepted.trigger) + 1});
  }
  for (const Range<RunNumber> runs : unfinished.ranges) {
    for (RunNumber run = runs.begin; run < runs.end; ++run) {
      PLUCK_TRY(
          RunWatch::open(reader_, run).map([&](RunWatch watch) { follow(std::move(watch)).skip_to(*head); }));
    }
  }
  last_run_ = state.run;
  return {};
}

SavingOrder& RecordFollower::follow(RunWatch watch) {
  last_run_ = watch.run().number;
  last_start_ = watch.run().first_page;
  return followed_.try_emplace(last_run_, reader_, std::move(watch), query_).first->second;
}

Result<> RecordFollower::list_runs() {
  return reader_.runs().map([this](const std::vector<RunSummary>& runs) {
    std::ranges::transform(runs, std::inserter(listed_runs_, listed_runs_.end()), &RunSummary::run);
  });
}

Result<bool> RecordFollower::follow_next_run() {
  // While a run's pages are read, they tell which runs overlap it. Any other comes after it, though its page
  // numbers may be lower, as after a restore.
  const RunNumber last_due = std::ranges::all_of(followed_ | std::views::values, &SavingOrder::has_ended)
                                 ? RunNumber{max_run_number}
                                 : latest_seen_;
  if (last_due <= last_run_ || (!followed_.empty() && first_of(followed_).next_place().first < last_start_)) {
    return false;
  }
  if (!is_archive_ && listed_runs_.upper_bound(last_run_) == listed_runs_.end()) {
    const Result<Head> head = read_head(last_run_);
    PLUCK_TRY(head);
    if (const RunNumber latest = head->state.run; last_run_ == RunNumber{} || latest > last_run_ + 1) {
      PLUCK_TRY(list_runs());  // A salvage skips numbers.
    } else {
      listed_runs_.insert(latest);
    }
  }
  const auto next = listed_runs_.upper_bound(last_run_);
  if (next == listed_runs_.end() || *next > last_due) {
    return false;
  }
  const RangeSet<RunNumber> absent =
      is_archive_ ? runs_between(reader_, last_run_, *next) : RangeSet<RunNumber>();
  for (const auto [first, end] : absent.ranges) {
    note_lack(failure("the archive lacks run {}{}", first,
                      end == first + 1 ? "" : fmt::format(" to run {}", end - 1)));
  }
  if (Result<RunWatch> watch = RunWatch::open(reader_, *next)) {
    PLUCK_TRY(is_archive_ ? Head() : read_head(*next));
    follow(std::move(*watch));
  } else {
    PLUCK_TRY(pass_over(*next, watch.error()));
  }
  return true;
}

Result<Head> RecordFollower::read_head(RunNumber run) {
  Result<Head> head = reader_.head_for({.number = run});
  if (!head || !is_placed(head->place)) {
    return head;
  }
  const Lineage& lineage = head->state.lineage;
  const auto uses_numbers_again = [&](const Era& era) {
    RangeSet<RunNumber> passed;
    passed.add({std::min(era.first_run, last_run_ + 1), last_run_ + 1});
    return !(passed - head->state.skipped).empty() && std::ranges::count(eras_, era) == 0;
  };
  if (!eras_.empty() && std::ranges::any_of(lineage.eras, uses_numbers_again)) {
    return failure(
        "the storage folders have been emptied or restored, so the numbers up to run {} are used again",
        last_run_);
  }
  eras_ = lineage.eras;
  return head;
}

bool RecordFollower::is_archive_to_blame(RunNumber run, const Error& error) {
  const auto has_left_the_nodes = [run](const Head& head) {
    return head.state.archived.contains(run) || is_wholly_archived(head.state, run);
  };
  // Any other failure of a cluster may be an outage, which says nothing about the run.
  return is_archive_ ? error.kind != Error::Kind::bad_input && listed_runs_.contains(run)
                     : error.kind == Error::Kind::lost &&
                           reader_.head_for({.number = run}).map(has_left_the_nodes).value_or(false);
}

Result<> RecordFollower::pass_over(RunNumber run, const Error& error) {
  if (!is_archive_to_blame(run, error)) {
    return tl::unexpected(error);
  }
  // Such a follower has no end at which to tell of the lack.
  if (options_.forever) {
    PLUCK_TRY(reader_.head_for({.number = run}).and_then([run](const Head& head) {
      return check_mounted(head, run);
    }));
  }
  note_lack(tl::unexpected(error));
  last_run_ = run;
  return {};
}

Result<std::vector<Record>> RecordFollower::next() {
  for (;;) {
    std::erase_if(followed_, [](const auto& each) { return each.second.is_done(); });
    const Result<bool> has_another = follow_next_run();
    PLUCK_TRY(has_another);
    if (*has_another) {
      continue;
    }
    if (followed_.empty()) {
      if (!options_.forever) {
        return whole_.map([] { return std::vector<Record>(); });
      }
      await_turn_to_ask(reader_, ask_at_);
    } else if (SavingOrder& first = first_of(followed_); !first.has_numbers()) {
      PLUCK_TRY(first.read_on(std::bind_front(&RecordFollower::note_lack, this)));
      latest_seen_ = std::max(latest_seen_, first.latest_run());
      options_.forever = options_.forever && !first.is_cut_off();
    } else if (Result<std::vector<Record>> records = look_up_some(first); !records || !records->empty()) {
      return records;
    }
  }
}

void RecordFollower::note_lack(const Result<>& whole) {
  if (!whole) {
    spdlog::warn("{}", whole.error().message);
    whole_ = whole_ ? whole : whole_;
  }
}

Result<std::vector<Record>> RecordFollower::look_up_some(SavingOrder& order) {
  SavingOrder::Place turn_ends{PageNumber{UINT64_MAX}, {}};
  for (const SavingOrder& other : followed_ | std::views::values) {
    turn_ends = &other == &order ? turn_ends : std::min(turn_ends, other.next_place());
  }
  run_ = order.run();
  std::vector<std::pair<uint64_t, size_t>> places;  // Of each trigger number in the order.
  for (const uint64_t number : order.numbers_before(turn_ends, most_at_once_)) {
    places.emplace_back(number, places.size());
  }
  PLUCK_CHECK(!places.empty());
  std::ranges::sort(places);
  RecordQuery query = query_;
  query.numbers = {};
  query.unsaved = RecordQuery::Unsaved::include;
  for (const auto& [number, place] : places) {
    query.numbers.add({number, number + 1});
  }

  std::vector<Record> records(places.size());
  size_t bytes = 0;
  Losses losses;
  const auto take = [&](Record&& record) -> Result<> {
    bytes += places.size() > 1 ? footprint(record) : 0;
    if (!record.saved) {  // The page that saved it has gone since.
      losses.records.add({record.number(), record.number() + 1});
    }
    const size_t place = std::ranges::lower_bound(places, std::pair(record.number(), size_t{0}))->second;
    records[place] = std::move(record);
    return bytes <= batch_bytes ? Result<>() : failure("too many at once");
  };
  const Result<> read = reader_.read_records(run_, std::move(query), take, &losses);
  if (bytes > batch_bytes) {
    most_at_once_ = places.size() / 2;
    return std::vector<Record>();
  }
  PLUCK_TRY(read);
  most_at_once_ = std::min(bytes < batch_bytes / 4 ? 2 * most_at_once_ : most_at_once_, batch_records);
  note_lack(check_whole(run_, losses));
  order.take(places.size());
  std::erase_if(records, [](const Record& record) { return !record.saved; });
  for (const Record& record : records) {
    note_lack(check_has_all_gaps(run_, record));
  }
  return records;
}

Result<> RecordFollower::read_samples(std::span<const Record> records, SampleSink& sink) {
  if (const Result<> stored = check_not_released(run_); !stored) {
    note_lack(stored);
    return {};
  }
  Losses losses;
  Result<> result = samples_.read(run_, records, sink, losses);
  note_lack(check_whole(run_, losses));
  return result;
}

}  // namespace pluck
