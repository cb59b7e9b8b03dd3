// A run log and packs in memory, for the tests of reading.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "core/simulated_samples.h"
#include "format/piece_store.h"
#include "log/catalog.h"
#include "records/record_scan.h"
#include "records/sample_reader.h"

namespace pluck {

/// Answers one request for each call of serve().
class FakeBlobs : public BlobStore {
 public:
  BlobRef add(Bytes bytes) {
    const BlobRef ref{{1, blobs.size()}, bytes.size(), checksum(bytes.view())};
    blobs[ref.id] = std::move(bytes);
    return ref;
  }

  bool serve() {
    if (waiting_.empty()) {
      return false;
    }
    const std::function<void()> answer = std::move(waiting_.front());
    waiting_.pop_front();
    answer();
    return true;
  }

  /// Answers the requests that have been made so far, as one round trip would.
  bool serve_round() {
    const size_t count = waiting_.size();
    for (size_t served = 0; served < count; ++served) {
      serve();
    }
    return count > 0;
  }

  void get(const BlobRef& ref, Read read, GetCallback done) override {
    ++reads;
    bytes_read += read.range.size();
    waiting_.emplace_back([=, this] {
      const auto found = blobs.find(ref.id);
      if (lost.contains(ref.id)) {
        done(loss("no copy"));
        return;
      }
      if (found == blobs.end() || read.range.begin > read.range.end ||
          read.range.end > found->second.size()) {
        done(failure("no copy"));
        return;
      }
      const Bytes bytes = found->second.slice(read.range.begin, read.range.size());
      const bool fails = failures > 0 ? failures-- > 0 : !read.is_intact(bytes);
      done(fails ? Result<Bytes>(failure("no good copy")) : bytes);
    });
  }
  void find_copies(const BlobRef& ref, std::function<void(std::vector<StorageId>)> done) override {
    waiting_.emplace_back([=, this] { done(std::vector<StorageId>(ref.id == single_copy ? 1 : 2)); });
  }
  void find_page(const PageSearch& search, FindCallback done) override {
    waiting_.emplace_back([=, this] {
      auto page = std::find_if(pages.rbegin(), pages.rend(), [&](const LabelledBlob& one) {
        return search.pages.contains(one.label.page) && !lost.contains(one.ref.id);
      });
      done(page == pages.rend() ? std::nullopt : std::optional(*page));
    });
  }

  void find_dump_pages(const RangeSet<uint64_t>&, const std::function<void(const Page&)>& take,
                       const std::function<void(const Result<>&)>& done) override {
    waiting_.emplace_back([=, this] {
      for (const BlobRef& page : in_dump_volumes) {
        take(parse_page(page, blobs.at(page.id)).value());
      }
      done({});
    });
  }

  bool owns(Peer) const override { return false; }
  void put(const BlobLabel&, std::vector<Bytes>, std::function<void(BlobRef)>) override {}
  void put_page(const BlobLabel&, std::vector<Bytes>, Checksum, std::function<void(BlobRef)>,
                std::function<void(bool)>) override {}
  void put_again(const BlobRef&, const BlobLabel&, Bytes, std::function<void(BlobRef)>) override {}
  void survey(StorageId, std::function<void(PageSurvey)>) override {}
  void announce(StorageOrders) override {}
  bool can_store(BlobKind) const override { return false; }
  uint64_t free_bytes() const override { return 0; }
  bool on_message(Peer, const Message&) override { return false; }
  Instant step() override { return never; }

  std::map<BlobId, Bytes> blobs;
  std::vector<LabelledBlob> pages;  ///< Ascending.
  std::set<BlobId> lost;            ///< Any other blob that cannot be read is only unreachable.
  std::vector<BlobRef> in_dump_volumes;
  std::optional<BlobId> single_copy;
  int failures = 0;  ///< This many reads fail first.
  uint64_t reads = 0;
  uint64_t bytes_read = 0;

 private:
  std::deque<std::function<void()>> waiting_;
};

inline SampleRange samples(int64_t begin, int64_t end) {
  return {SampleIndex{begin}, SampleIndex{end}};
}

/// Run 1 of a detector with 4 modules of 3 links, and a sample every microsecond.
class FakeLog {
 public:
  static constexpr RunNumber run{1};
  static constexpr Geometry detector{4, 3, 2, 1us};

  FakeLog() { write({.events = {{run, {}, RunStarted{settings}}}}); }

  static Accepted accepted(uint64_t number, SampleRange window, ModuleList modules = {ModuleId{0}}) {
    const Decision decision{.key = fmt::format("k{}", number),
                            .t = detector.time_of(window.begin),
                            .after = window.size() * detector.sample_period,
                            .selector = ListedModules{modules}};
    return {trigger_id(run, number), decision, 0, modules};
  }
  static Saved saved(uint64_t number) { return {trigger_id(run, number)}; }

  static std::string values(LinkId link, SampleRange range, const Geometry& shape = detector) {
    std::string bytes(range.size() * shape.sample_bytes(), 0);
    simulate_samples({}, shape, link, range, std::as_writable_bytes(std::span(bytes)));
    return bytes;
  }

  void write(const PageBody& body) {
    if (header_.number != PageNumber{0}) {
      header_.catalog = catalog_after(head, header_);
    }
    ++header_.number;
    header_.contents = summarise(header_.number, body);
    header_.state = {.run = run,
                     .phase = RunPhase::running,
                     .run_page = PageNumber{1},
                     .first_page = first_page,
                     .dumps = dumps};
    head = blobs.add(Bytes::join(std::array{encode(header_, header_.format), encode(body, header_.format)}));
    blobs.pages.push_back({head, {.kind = BlobKind::page, .epoch = header_.epoch, .page = header_.number}});
  }

  /// `shift` gives it the values of other samples, under good checksums.
  PackRef write_pack(std::vector<StoredPiece> pieces, int64_t shift = 0) {
    std::vector<Bytes> parts;
    for (auto& [piece, contents, stored_size] : pieces) {
      std::string own;
      for_each_span(piece, contents, settings.detector, [&](PieceSpan span) {
        own += values(span.link, {span.range.begin + shift, span.range.end + shift}, settings.detector);
      });
      contents.size = own.size();
      contents.checksum = piece_checksum(piece, contents.gaps, std::as_bytes(std::span(own)));
      parts.push_back(Bytes::copy_of(own));
    }
    const Bytes stored = store_pieces(pieces, parts, settings.detector);
    const Bytes index =
        encode(PackIndex{PieceCoding::of(settings.detector).pack_format, std::move(pieces)}, newest_version);
    return {blobs.add(Bytes::join(std::array{stored, index})), index.size(), checksum(index.view())};
  }

  void take_over() { ++header_.epoch; }

  RunInfo info() const { return {run, settings, {}, PageNumber{1}, head}; }
  Head head_message() const { return {0, head, header_.state}; }

  std::vector<Record> drain(RecordScan& scan) {
    std::vector<Record> records;
    do {
      while (std::optional<Record> record = scan.next()) {
        records.push_back(std::move(*record));
      }
    } while (!scan.finished() && blobs.serve());
    return records;
  }

  static StoredPiece piece(uint32_t module, std::vector<SampleRange> ranges, std::vector<Gap> gaps = {}) {
    return {{detector.links_of(ModuleId{module}), std::move(ranges)}, {std::move(gaps)}};
  }
  static Record record(SampleRange window, const std::vector<PackRef>& packs, std::vector<Gap> missing = {}) {
    return {accepted(7, window), true, {packs.begin(), packs.end()}, std::move(missing)};
  }

  Result<> read(const std::vector<Record>& records, SampleSink& sink, uint64_t cache = 64U << 20) {
    const auto reader = SampleReader::create(blobs, settings.detector, cache);
    for (const Record& one : records) {
      reader->add(one);
    }
    while (!reader->idle()) {
      const Result<bool> further = reader->deliver(sink);
      PLUCK_TRY(further);
      if (!*further && !blobs.serve()) {
        return failure("stuck");
      }
    }
    return {};
  }

  RunSettings settings{.detector = detector, .selection = {.weights = {1, 1, 1, 1}}, .simulation_seed = 1};
  FakeBlobs blobs;
  BlobRef head;
  PageNumber first_page;  ///< For the pages to come, as is the next.
  DumpLog dumps;

 private:
  PageHeader header_;
};

}  // namespace pluck
