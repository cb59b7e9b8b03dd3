// Pages and pack indexes, under good checksums, read the way `list`, `get`, `replay` and `verify` read them.
#include "format/piece_store.h"
#include "format/sample_codec.h"
#include "fuzz/target.h"
#include "output/record_json.h"
#include "support/fake_log.h"
#include "verify/log_audit.h"
#include "verify/replay.h"
#include "verify/sample_check.h"

namespace pluck::fuzz {
namespace {

/// A page may truthfully describe a record of any size, and writing that out proves nothing.
constexpr int max_deliveries = 100;

/// Run 1, and a head that starts run 2. Each has a record with a gap, and one that shares its pack.
class TwoRuns : public FakeLog {
 public:
  TwoRuns() {
    const Gap gap{LinkId{1}, samples(12, 15)};
    pack = write_pack({{{detector.links_of(ModuleId{0}), {samples(10, 20), samples(30, 35)}}, {{gap}}},
                       {{detector.links_of(ModuleId{2}), {samples(5, 40)}}}});
    PageBody body{.accepted = {accepted(1, samples(10, 20), {ModuleId{0}, ModuleId{2}}),
                               accepted(2, samples(31, 34)), accepted(3, samples(50, 60))},
                  .packs = {pack},
                  .saved = {{trigger_id(run, 1), {0}, {gap}}, {trigger_id(run, 2), {0}}}};
    write(body);
    for (size_t i = 0; i < body.saved.size(); ++i) {
      body.accepted[i].trigger = body.saved[i].trigger = trigger_id(run + 1, i + 1);
    }
    body.accepted.pop_back();
    body.accepted[1].decision.selector = RandomModules{1};
    body.events = {{run + 1, {}, RunStarted{settings}}, {run, {}, DeadTime{}}};
    write(body);
  }

  void read_run(RunNumber number) {
    RunLookup lookup(blobs, {0, head, {.run = run + 1}}, number);
    std::optional<Result<RunInfo>> found;
    while (!(found = lookup.poll())) {
      PLUCK_CHECK(blobs.serve());
    }
    if (!*found) {
      return;
    }
    VerifyReport report;
    LogAudit audit(blobs, **found, {}, report);
    while (!audit.poll()) {
      PLUCK_CHECK(blobs.serve());
    }
    RecordScan scan(blobs, **found, {.unsaved = RecordQuery::Unsaved::include});
    Replay replay((*found)->settings);
    for (const Record& record : drain(scan)) {
      replay.next(record.accepted);
      if (record.saved) {
        read_record(record, (*found)->settings);
      }
    }
  }

  void read_record(const Record& record, const RunSettings& its_settings) {
    RecordJsonWriter writer(its_settings.detector, [](std::string_view /*text*/) {});
    read({record}, its_settings.detector, writer);
    VerifyReport report;
    SampleCheck check(its_settings, report);
    read({record}, its_settings.detector, check);
  }

  PackRef pack;

 private:
  void read(const std::vector<Record>& records, const Geometry& geometry, SampleSink& sink) {
    const auto reader = SampleReader::create(blobs, geometry);
    for (const Record& record : records) {
      reader->add(record);
    }
    for (int left = max_deliveries; left > 0 && !reader->idle(); --left) {
      const Result<bool> further = reader->deliver(sink);
      if (!further) {
        break;
      }
      PLUCK_CHECK(*further || blobs.serve());
    }
    while (blobs.serve()) {
    }
  }
};

std::vector<Bytes> page_seeds() {
  const TwoRuns log;
  return {log.blobs.blobs.at(log.head.id)};
}

void read_page(ByteView input) {
  static const TwoRuns written;
  TwoRuns log = written;
  log.head = log.blobs.add(Bytes::copy_of(input));
  log.read_run(FakeLog::run);
  log.read_run(FakeLog::run + 1);
}

std::vector<Bytes> pack_seeds() {
  const TwoRuns log;
  return {log.blobs.blobs.at(log.pack.blob.id).slice(log.pack.index_range().begin, log.pack.index_size)};
}

/// Gives each piece the checksum of whatever the bytes that it claims expand to.
Bytes with_good_checksums(ByteView encoded, ByteView stored, uint32_t channels) {
  std::optional<PackIndex> index = decode<PackIndex>(encoded);
  if (!index) {
    return Bytes::copy_of(encoded);
  }
  for (auto& [piece, contents, stored_size] : index->pieces) {
    const ByteView own = stored.first(std::min(stored_size, stored.size()));
    std::vector<std::byte> samples(std::min(contents.size, own.size() * max_compression));
    const bool expanded =
        own.size() < samples.size() && expand_piece(own, {index->format, channels}, samples);
    contents.checksum = piece_checksum(piece, contents.gaps, expanded ? samples : own);
    stored = stored.subspan(own.size());
  }
  return encode(*index, newest_version);
}

void read_pack(ByteView input) {
  static const TwoRuns written;
  TwoRuns log = written;
  const Bytes samples = log.blobs.blobs.at(log.pack.blob.id).slice(0, log.pack.index_range().begin);
  const Bytes index = with_good_checksums(input, samples.view(), log.detector.channels);
  const PackRef pack{log.blobs.add(Bytes::join(std::array{samples, index})), index.size(),
                     checksum(index.view())};
  RecordScan scan(log.blobs, log.info(), {});
  for (Record& record : log.drain(scan)) {
    record.packs = {pack};
    log.read_record(record, log.settings);
  }
}

}  // namespace

const Target page_target{page_seeds, read_page, change_a_number};
const Target pack_target{pack_seeds, read_pack, change_a_number};

}  // namespace pluck::fuzz
