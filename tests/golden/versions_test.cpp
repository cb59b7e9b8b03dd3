// The bytes of every message, of a log page and of a storage folder's stamp, in each version
// from 2 on. A schema may gain fields behind a `Since`, but whatever changes an earlier version's
// bytes fails here.
#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <boost/core/demangle.hpp>
#include <regex>
#include <set>

#include "archiver/task_exchange.h"
#include "dump/standing_orders.h"
#include "format/archive_messages.h"
#include "format/builder_messages.h"
#include "format/configuration.h"
#include "format/dump_manifest.h"
#include "format/dump_relay.h"
#include "format/echo_message.h"
#include "format/etcd_messages.h"
#include "format/handover_messages.h"
#include "format/hit_messages.h"
#include "format/link_report.h"
#include "format/link_trouble.h"
#include "format/logbook_messages.h"
#include "format/lost_records_message.h"
#include "format/note.h"
#include "format/original_messages.h"
#include "format/own_refusals_message.h"
#include "format/pace_messages.h"
#include "format/page.h"
#include "format/page_relay_messages.h"
#include "format/peek_messages.h"
#include "format/readout_messages.h"
#include "format/salvage.h"
#include "format/share_messages.h"
#include "format/storage_messages.h"
#include "format/stored_part_messages.h"
#include "format/trigger_messages.h"
#include "golden.h"
#include "net/network_counts.h"
#include "net/payload_loans.h"
#include "net/seats.h"
#include "net/upkeep.h"
#include "storage/stamp_file.h"

namespace pluck {
namespace {

/// Gives each field a value of its own, so that swapping two changes the bytes.
class Filler {
 public:
  /// Variants take this alternative, or their last.
  Filler(FormatVersion version, size_t alternative) : version_(version), alternative_(alternative) {}

  size_t most_alternatives = 1;

  template <class T>
  void fill(T& value) {
    if constexpr (std::same_as<T, bool>) {
      value = next() % 2 == 0;
    } else if constexpr (std::same_as<T, Checksum> || std::is_arithmetic_v<T>) {
      value = static_cast<T>(next());
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(1);
    } else if constexpr (std::same_as<T, DetectorTime> || std::same_as<T, Duration>) {
      value = T{Duration{next()}};
    } else if constexpr (codec::is_a<T, Ordinal>) {
      fill(value.value);
    } else if constexpr (std::same_as<T, std::string>) {
      value = fmt::format("s{}", next());
    } else if constexpr (std::same_as<T, Bytes>) {
      value = Bytes::copy_of(fmt::format("b{}", next()));
    } else if constexpr (codec::is_a<T, std::optional>) {
      fill(value.emplace());
    } else if constexpr (codec::is_a<T, std::variant>) {
      most_alternatives = std::max(most_alternatives, std::variant_size_v<T>);
      fill_alternative(value);
    } else if constexpr (codec::List<T>) {
      fill(value.emplace_back());
    } else if constexpr (!std::is_empty_v<T>) {
      codec::for_each_field(value, version_, [this](auto& field) { fill(field); });
    }
  }

 private:
  template <size_t index = 0, class Variant>
  void fill_alternative(Variant& variant) {
    if constexpr (index + 1 < std::variant_size_v<Variant>) {
      if (index < alternative_) {
        return fill_alternative<index + 1>(variant);
      }
    }
    fill(variant.template emplace<index>());
  }

  int64_t next() { return ++count_; }

  FormatVersion version_;
  size_t alternative_;
  int64_t count_ = 0;
};

/// A line for each alternative that its variants have.
template <class T>
void describe(FormatVersion version, std::set<std::string>& lines) {
  std::string name = boost::core::demangle(typeid(T).name()).substr(std::size("pluck:"));
  if constexpr (requires(T value) {
                  { value.kind } -> std::same_as<const MessageKind&>;
                }) {
    name += fmt::format(" {}", T::kind);
  }
  for (size_t alternative = 0, alternatives = 1; alternative < alternatives; ++alternative) {
    Filler filler(version, alternative);
    T value{};
    filler.fill(value);
    alternatives = filler.most_alternatives;
    const Bytes bytes = encode(value, version);
    EXPECT_EQ(encode(decode<T>(bytes.view(), version).value(), version).text(), bytes.text()) << name;
    lines.insert(fmt::format("{}: {}", name, absl::BytesToHexString(std::string(bytes.text()))));
  }
}

template <class... Schemas>
std::set<std::string> describe_all(FormatVersion version) {
  std::set<std::string> lines;
  (describe<Schemas>(version, lines), ...);
  return lines;
}

std::set<std::string> schemas(FormatVersion version) {
  return describe_all<
      PageHeader, PageBody, FolderStamp, ArchiveOrders, ArchiverState, AskTask, TaskAnswer, Job, JobDone,
      AskBuilder, BuilderState, KeepVia, KeptVia, AskStoredParts, StoredPartList, MakePart, PartDone,
      AskConfiguration, KnownConfiguration, AskEtcdState, EtcdState, RetireEtcd, Probe, Fitness, AskHandover,
      HandoverState, Echo, AskLinks, LinkReports, AskLinkTroubles, TrustLink, LinkTroubles, AskReport, Report,
      Fetch, Fetched, Keep, Kept, AskStorage, StorageState, PutBlob, PutDone, GetBlob, CheckBlob, BlobFound,
      AskSurvey, Surveyed, FindPage, PageFound, AskShare, ShareHeld, AskShareVia, ShareHeldVia, GetWholeBlob,
      AskDiskSpeed, DiskSpeed, Compare, Compared, Hello, Welcome, NotLeader, Submit, Credit, Excess, Resubmit,
      Answers, Command, CommandDone, AskHead, Head, BusyState, AskStatus, TriggerStatus, GoOnWithout,
      TakeBack, Salvage, AskSalvage, SalvageState, AskNote, Noted, TradeEntries, ChangedEntries, Detour,
      AskStages, StageTimes, OfferArena, ArenaMapped, LentPayload, ReturnPayloads, AskNetworkCounts,
      NetworkCounts, AskSetup, pluck::Setup, AskUpkeep, Upkeep, DumpOrders, DumpReports, DumpOrdersVia,
      DumpReportsVia, BatchPace, NoSeat, OwnRefusals, AskOriginal, OriginalHeld, LostRecords, AskPeek, Peeked,
      AskSlices, Slices, HitSlice, AskChannels, ChannelReport, PutPageFrom, GetFreshPage>(version);
}

/// A later version may add messages and alternatives, so there can be more lines than the file has.
TEST(Golden, EverySchemaKeepsItsBytes) {
  for (FormatVersion version = 2; version <= newest_version; ++version) {
    const std::set<std::string> lines = schemas(version);
    const std::string file = fmt::format("schemas.{}", version);
    if (version == newest_version) {
      expect_golden(file, Bytes::copy_of(fmt::format("{}\n", fmt::join(lines, "\n"))));
    }
    std::ifstream pinned(file);
    for (std::string line; std::getline(pinned, line);) {
      EXPECT_TRUE(lines.contains(line)) << line;
    }
  }
}

/// These are written as stored_version whatever the cluster's format, so a later field would be lost. The
/// decisions of a Submit go into a page as they came.
TEST(Golden, WhatIsStoredHasNoLaterField) {
  const auto stored = describe_all<Accepted, Submit, FolderStamp, Bookmark, HostNote, LogbookEntry, PackIndex,
                                   DumpManifest, StandingOrders, AskUpkeep, Upkeep>;
  EXPECT_EQ(stored(newest_version), stored(stored_version));
}

/// A standby relays their bytes between a client and the leader, whatever version each of those speaks. One
/// that gains a field must be encoded anew there.
TEST(Golden, WhatIsRelayedUnchangedIsTheSameInEverySpokenVersion) {
  const auto relayed =
      describe_all<Hello, Welcome, Submit, Excess, Resubmit, OwnRefusals, BatchPace, Answers, CommandDone,
                   AskHead, BusyState, AskConfiguration, AskHandover, HandoverState>;
  EXPECT_EQ(relayed(newest_version), relayed(oldest_spoken_version));
}

TEST(Golden, NoMessageIsLeftOutAndNoTwoShareAKind) {
  const std::regex declaration(R"(struct (\w+) \{\s+static constexpr MessageKind kind = (\d+);)");
  const std::string pinned(read_golden(fmt::format("schemas.{}", newest_version)).text());
  std::set<std::string> kinds;
  for (const auto& file : std::filesystem::recursive_directory_iterator("../../../src")) {
    const std::string source(file.path().extension() == ".h" ? read_golden(file).text() : "");
    for (std::sregex_iterator found(source.begin(), source.end(), declaration), end; found != end; ++found) {
      EXPECT_NE(pinned.find(fmt::format("{} {}: ", found->str(1), found->str(2))), pinned.npos)
          << found->str(1);
      EXPECT_TRUE(kinds.insert(found->str(2)).second) << found->str(1);
    }
  }
  EXPECT_GT(kinds.size(), 40);
}

}  // namespace
}  // namespace pluck
