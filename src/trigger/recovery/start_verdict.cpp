#include "trigger/recovery/start_verdict.h"

#include <algorithm>
#include <ranges>

#include "core/wording.h"
#include "log/reserve.h"
#include "trigger/recovery/end_verdict.h"

namespace pluck {
namespace {

/// For the runs that started too late for any witness to know of them.
constexpr uint32_t unwitnessed_runs = reserved_runs / 2;
constexpr size_t max_named = 6;

template <class Test>
const Witness* furthest(const Evidence& evidence, Test test) {
  const auto found = std::ranges::find_if(evidence.witnesses, test);
  return found == evidence.witnesses.end() ? nullptr : &*found;
}

class Hearing {
 public:
  Hearing(const Evidence& evidence, const LogSide& side)
      : evidence_(evidence),
        side_(side),
        own_(side.sift(evidence.surveys)),
        head_(evidence.newest ? evidence.newest->header : PageHeader{}),
        end_{head_.epoch, head_.number} {
    head_.state.lineage.learn(side.lineage);
    const Witness* const last = furthest(evidence, [&](const Witness& each) {
      return each.commands && side.lineage.includes(each.committed);
    });
    if (last != nullptr && !evidence.lost_head) {
      end_ = pass_over_idle_tail(head_, *last, own_).value_or(end_);
    }
  }

  /// Why the folders are to be put right, and not salvaged.
  std::optional<std::string> find_disorder() const {
    std::vector<std::string> faults;
    for (const auto& [node, survey] : evidence_.surveys) {
      if (survey && survey->folder.fault) {
        faults.push_back(fmt::format("the folder of storage-{} {}", node, *survey->folder.fault));
      }
    }
    if (const Lineage& logged = head_.state.lineage;
        !logged.eras.empty() && !side_.lineage.includes(logged.beginning())) {
      faults = {
          fmt::format("the folder of storage-{} has pages from elsewhere", evidence_.newest->ref.first_copy)};
    } else if (faults.size() < 2) {
      return std::nullopt;
    }
    return "the storage folders do not belong together: " + some_of(faults, max_named);
  }

  std::optional<std::string> find_doubt() const {
    if (evidence_.lost_head) {
      return "no storage node has the newest page";
    }
    if (!evidence_.newest) {
      return evidence_.witnesses.empty() ? std::nullopt : std::optional("no storage node has a page of it");
    }
    if (const Witness* other = furthest(
            evidence_, [&](const Witness& each) { return !side_.lineage.explains(each.committed); })) {
      return fmt::format("{} {}", other->name, other->objection_to(side_.lineage));
    }
    const std::optional<std::string> cause = doubt_about_end(head_, own_);
    const Witness* const ahead =
        furthest(evidence_, [this](const Witness& each) { return is_beyond(each.committed); });
    return cause || ahead == nullptr
               ? cause
               : fmt::format("it had reached page {}, which no storage node has, as {} shows",
                             ahead->committed.place.page, ahead->name);
  }

  /// As if no page were missing.
  NextEra next_era(EraId era) const {
    // The side's folders stay in use, although they may have heard of pages beyond the head.
    const LogPlace after = std::max(end_, furthest_stamp(own_).value_or(end_));
    NextEra next{.head = evidence_.newest ? std::optional(evidence_.newest->ref) : std::nullopt,
                 .epoch = std::max(after.epoch, evidence_.lost_head.value_or(Epoch{})) + 1,
                 .lineage = side_.lineage,
                 .retired = retired_nodes(evidence_)};
    for (const std::optional<PageSurvey>& survey : own_ | std::views::values) {
      next.epoch = std::max(next.epoch, survey ? survey->highest_epoch + 1 : Epoch{});
    }
    if (!evidence_.newest && next.lineage.eras.empty() && !evidence_.witnesses.empty() && has_lost_tail()) {
      next.lineage.cluster = evidence_.witnesses.front().committed.cluster;
    }
    next.lineage.begin({.id = era, .after = after, .first_run = head_.state.run + 1});
    if (!evidence_.newest && !next.retired.empty()) {
      next.bequest = {.retired = next.retired};
    }
    return next;
  }

  bool has_lost_tail() const {
    const auto tells_of_it = [this](const Witness& each) {
      const auto is_lost = [this](const LogPosition& head) { return is_kin(head) && is_beyond(head); };
      return is_lost(each.committed) || std::ranges::any_of(each.lineage.given_up, is_lost);
    };
    return evidence_.choice.kind != SalvageChoice::Kind::empty &&
           (evidence_.lost_head || furthest(evidence_, tells_of_it) != nullptr || !evidence_.newest ||
            doubt_about_end(head_, own_));
  }

  /// No number is used again that the lost pages may have had (T10).
  void skip_lost_tail(NextEra& next) const {
    RunNumber last_run = reserve_of(head_.state);
    Bequest bequest = next.bequest.value_or(Bequest{});
    bequest.is_whole = evidence_.newest && !evidence_.lost_head && furthest_stamp(own_) <= end_ &&
                       is_surely_whole(head_, own_);
    for (const Witness& each : evidence_.witnesses) {
      last_run = std::max(last_run, is_kin(each.committed) ? each.run + unwitnessed_runs : last_run);
      next.epoch = std::max(next.epoch, each.furthest.place.epoch + 1);
      for (const LogPosition& head : each.lineage.given_up) {
        next.epoch = std::max(next.epoch, head.place.epoch + 1);
        if (is_kin(head)) {
          last_run = std::max(last_run, each.lineage.highest_run_given_up + unwitnessed_runs);
        }
      }
      if (is_kin(each.committed) && is_beyond(each.committed) && each.kind != Witness::Kind::folder) {
        bequest.is_whole = false;
        if (!bequest.excluded &&
            (!evidence_.newest || each.lineage.includes(head_.state.lineage.position(end_)))) {
          bequest.excluded = each.excluded;
        }
      }
    }
    next.epoch = next.epoch + reserved_epochs;
    next.lineage.eras.back().first_run = last_run + 1;
    next.bequest = bequest;
  }

  /// Why an operator must name the side, if one must.
  std::optional<std::string> find_choice(std::span<const Witness> given_up) const {
    if (const std::optional<Rift> rift = find_rift(head_, own_); rift && rift->later) {
      return fmt::format(
          "choose a history: --from storage-{} for the folders that have gone back, or --from storage-{} for "
          "the later one, whose releases then delete from those too",
          rift->old.front(), *rift->later);
    }
    return std::ranges::count(given_up, Witness::Kind::folder, &Witness::kind) > 0
               ? std::optional(choose_a_history)
               : std::nullopt;
  }

  /// Lists the folders that will be refused, and says if too few are left.
  std::optional<std::string> check_folders(const NextEra& next, std::vector<StorageId>& refused) const {
    size_t serving = 0;
    for (const auto& [node, survey] : evidence_.surveys) {
      if (survey && !side_.has(survey->folder)) {
        refused.push_back(node);
      } else if (survey && std::ranges::count(next.retired, node) == 0) {
        ++serving;
      }
    }
    if (serving >= 2 || refused.empty()) {
      return std::nullopt;
    }
    return fmt::format(
        "fewer than two storage nodes have a folder that can serve this history; restore or empty the folder "
        "of storage-{}",
        fmt::join(refused, " and that of storage-"));
  }

 private:
  /// Whether it is neither on the way to the end nor given up.
  bool is_beyond(const LogPosition& position) const {
    return side_.lineage.includes(position) ? position.place > end_ : !side_.lineage.explains(position);
  }
  /// What another cluster has logged cannot be missing from this one's log.
  bool is_kin(const LogPosition& position) const {
    return side_.lineage.eras.empty() || position.cluster == side_.lineage.cluster;
  }

  const Evidence& evidence_;
  const LogSide& side_;
  Surveys own_;
  PageHeader head_;
  LogPlace end_;  ///< That of the head, or of an idle tail beyond it.
};

}  // namespace

std::vector<StorageId> retired_nodes(const Evidence& evidence) {
  if (evidence.newest) {
    return evidence.newest->header.firmly_retired;
  }
  const Witness* const last =
      furthest(evidence, [](const Witness& each) { return each.kind != Witness::Kind::folder; });
  return last != nullptr ? last->retired : std::vector<StorageId>{};
}

StartVerdict reach_verdict(const Evidence& evidence, const LogSide& side, EraId era,
                           std::span<const std::string> unreadable) {
  const Hearing hearing(evidence, side);
  if (const std::optional<std::string> disorder = hearing.find_disorder()) {
    return {.doubt = UnknownEnd{*disorder}, .plan = {.obstacle = "put each folder back in its place first"}};
  }
  NextEra next = hearing.next_era(era);
  std::vector<StorageId> refused;
  const std::optional<std::string> lack = hearing.check_folders(next, refused);
  std::optional<std::string> cause = hearing.find_doubt();
  cause = cause ? cause : lack;
  if (!unreadable.empty() && (cause || !evidence.newest)) {
    cause = fmt::format("{}, and {} cannot be read", cause.value_or("no storage node has a page of it"),
                        some_of(unreadable, max_named));
  }
  if (!cause) {
    return {.plan = {.obstacle = "nothing is lost, and the cluster is about to start by itself"},
            .next = next};
  }
  if (hearing.has_lost_tail()) {
    hearing.skip_lost_tail(next);
  }
  const std::vector<Witness> given_up = give_up_unexplained(next.lineage, evidence.witnesses);
  SalvagePlan plan = plan_to_give_up(given_up, side.lineage, next.head.value_or(BlobRef{}).id, unreadable);
  plan.refused = refused;
  if (!plan.obstacle && evidence.choice.kind == SalvageChoice::Kind::newest) {
    plan.obstacle = hearing.find_choice(given_up);
  }
  plan.obstacle = plan.obstacle ? plan.obstacle : lack;
  if (const std::optional<Page>& page = evidence.newest) {
    LogState state = page->header.state;
    state.lineage.learn(side.lineage);  // Readers tell this history's volumes by it.
    plan.last = {page->ref, page->header.number, page->header.written_at, std::move(state)};
  }
  if (hearing.has_lost_tail()) {
    plan.next_run = next.lineage.eras.back().first_run;
    plan.saves_unsaved = next.bequest->is_whole;
    plan.excluded = next.bequest->excluded;
  }
  plan.digest = checksum(encode(plan.next_run, stored_version).view(), plan.digest);
  next.bequest = next.bequest.value_or(Bequest{});
  next.bequest->plan = plan.digest;
  return {UnknownEnd{*cause, plan.last, plan.next_run.value_or(RunNumber{})}, plan, next};
}

}  // namespace pluck
