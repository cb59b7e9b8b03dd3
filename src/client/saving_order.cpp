#include "client/saving_order.h"

#include "client/trigger_account.h"

namespace pluck {
namespace {

constexpr size_t numbers_ahead = 16384;
constexpr Duration ask_for_head_every = 50ms;

}  // namespace

void await_turn_to_ask(Reader& reader, Instant& ask_at) {
  reader.work_until([&] { return std::chrono::steady_clock::now() >= ask_at; });
  ask_at = std::chrono::steady_clock::now() + ask_for_head_every;
}

SavingOrder::SavingOrder(Reader& reader, RunWatch watch, RecordQuery query)
    : reader_(reader),
      watch_(std::move(watch)),
      query_(query.with_clock_offset(run().clock_offset)),
      next_page_(run().first_page) {}

void SavingOrder::skip_to(const Head& head) {
  const LogState& state = head.state;
  next_page_ = head.place.page + 1;
  latest_run_ = state.run;
  has_read_last_page_ = has_stopped(state, run().number);
  skipped_.add({1, (state.run == run().number ? state.counts.accepted : max_trigger_number) + 1});
  skipped_ = skipped_ - open_dumps_of(state, run().number);
}

SavingOrder::Place SavingOrder::next_place() const {
  return known_.empty() ? Place{next_page_, trigger_id(run().number, 0)} : known_.front();
}

std::vector<uint64_t> SavingOrder::numbers_before(Place end, size_t most) const {
  std::vector<uint64_t> numbers;
  for (auto each = known_.begin(); each != known_.end() && *each < end && numbers.size() < most; ++each) {
    numbers.push_back(number_of(each->second));
  }
  return numbers;
}

Result<> SavingOrder::read_on(const OnLack& on_lack) {
  PLUCK_CHECK(known_.empty() && !is_done());
  if (has_read_last_page_ && !awaited_) {
    return settle_the_rest(on_lack);
  }
  if (is_at_head_) {
    if (const Result<> grows = watch_.check_can_follow(); !grows) {
      on_lack(grows);
      is_cut_off_ = true;
      return settle_the_rest(on_lack);
    }
    await_turn_to_ask(reader_, ask_at_);
  }
  PLUCK_TRY(watch_.refresh());
  if (!awaited_) {
    return read_pages(on_lack);
  }
  if (!(*awaited_ - run().open_dumps).empty()) {
    return settle_the_rest(on_lack);
  }
  next_page_ = std::max(next_page_, run().head_place.page + 1);
  return {};
}

Result<> SavingOrder::read_pages(const OnLack& on_lack) {
  const TriggerRange own{trigger_id(run().number, 1), trigger_id(run().number + 1, 0)};
  PatientScan scan(
      reader_.blobs_of(run()), run().head, next_page_,
      [&](const PageContents& pages) {
        return pages.saved.overlaps(own) || pages.events.contains(run().number);
      },
      [&](const Hole& hole) {
        next_page_ = hole.contents.pages.end;
        if (hole.contents.saved.overlaps(own)) {
          on_lack(check_whole(run(), {.pages = {{hole.contents.pages}}}));
        }
      });
  Result<> result;
  const auto wants_more = [&] { return result && !has_read_last_page_ && known_.size() < numbers_ahead; };
  reader_.work_until([&] {
    for (std::optional<Page> page; wants_more() && (page = scan.next());) {
      result = note(*page);
    }
    return !wants_more() || scan.finished();
  });
  PLUCK_TRY(scan.error() ? tl::unexpected(*scan.error()) : result);
  has_read_last_page_ = has_read_last_page_ || (scan.finished() && watch_.has_stopped());
  is_at_head_ = scan.finished() && !has_read_last_page_;
  if (is_at_head_) {
    next_page_ = std::max(next_page_, run().head_place.page + 1);
    latest_run_ = std::max(latest_run_, scan.head_state().run);
  }
  return {};
}

Result<> SavingOrder::note(const Page& page) {
  std::vector<uint64_t> numbers;
  const auto note_saved = [&](const Saved& saved) {
    if (run_of(saved.trigger) == run().number) {
      numbers.push_back(number_of(saved.trigger));
    }
  };
  if (!page.for_each_entry([](const Accepted& /*accepted*/) {}, note_saved)) {
    return failure("log page {} is malformed", page.header.number);
  }
  std::ranges::sort(numbers);
  for (const uint64_t number : numbers) {
    if (!settled_.contains(number) && (query_.numbers.empty() || query_.numbers.contains(number))) {
      known_.emplace_back(page.header.number, trigger_id(run().number, number));
    }
    settled_.add({number, number + 1});
  }
  next_page_ = page.header.number + 1;
  latest_run_ = page.header.state.run;
  has_read_last_page_ = has_stopped(page.header.state, run().number);
  return {};
}

Result<> SavingOrder::settle_the_rest(const OnLack& on_lack) {
  std::vector<Place> late;
  const auto visit = [&](const Record& record) {
    const bool is_wanted = query_.matches(record.accepted, run().settings.detector);
    if (is_wanted && record.saved) {
      late.emplace_back(record.dump ? record.dump->saved_in : next_page_, record.accepted.trigger);
    }
    return is_wanted;
  };
  RangeSet<uint64_t> not_owed = settled_;
  not_owed.add(skipped_);
  Result<TriggerAccount> rest =
      account_for_the_rest(reader_, watch_, {.numbers = query_.numbers}, not_owed, visit);
  PLUCK_TRY(rest);
  const Result<Losses> tail =
      awaited_ ? Losses{} : watch_.lost_tail(watch_.least_triggers() + 1, query_.numbers);
  PLUCK_TRY(tail);
  rest->losses.add(*tail);
  rest->losses.records.add(rest->unexplained);
  on_lack(check_whole(run(), rest->losses));

  PLUCK_CHECK(late.size() == length_of(rest->saved));
  std::ranges::sort(late);
  known_.assign(late.begin(), late.end());
  awaited_ = is_cut_off_ ? RangeSet<uint64_t>() : rest->awaited;
  settled_ = RangeSet<uint64_t>{{{1, max_trigger_number + 1}}} - *awaited_;
  next_page_ = std::max(next_page_, run().head_place.page + 1);
  is_at_head_ = true;
  return {};
}

}  // namespace pluck
