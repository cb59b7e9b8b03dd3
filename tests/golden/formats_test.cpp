// The bytes of each stored format. Every field is named and differs from its neighbours, and every enumerator
// and alternative appears, so none can be moved or retyped unnoticed.
#include "format/page.h"
#include "format/piece_store.h"
#include "format/sample_codec.h"
#include "format/storage_messages.h"
#include "golden/golden.h"
#include "storage/segment_format.h"

namespace pluck {
namespace {

constexpr DetectorTime t0 = detector_time(1'800'000'000'000'000'000);
constexpr RunNumber run{3};
constexpr BlobRef blob{.id = {.writer = 0x0123456789abcdef, .serial = 300},
                       .size = 70'000,
                       .checksum = Checksum{0xfedcba9876543210},
                       .first_copy = StorageId{2},
                       .second_copy = StorageId{5}};

SampleRange samples(int64_t begin, int64_t end) {
  return {.begin = SampleIndex{1'000'000 + begin}, .end = SampleIndex{1'000'000 + end}};
}

std::vector<Gap> gaps() {
  using enum GapReason;
  std::vector<Gap> all;
  for (int64_t at = 0;
       const GapReason reason : {link_gap, overwritten, not_arrived, readout_unreachable, excluded}) {
    all.push_back({.link = LinkId{7}, .range = samples(at, at + 1), .reason = reason});
    at += 2;
  }
  return all;
}

std::vector<RunEvent> events() {
  std::vector<RunEvent> all;
  const auto add = [&](auto what) { all.push_back({.run = run, .at = t0 + all.size() * 1ms, .what = what}); };
  add(RunStarted{{.detector = {.modules = 3, .links_per_module = 4, .channels = 5, .sample_period = 512ns},
                  .selection = {.weights = {1, 0, 9}, .min_charge = -20, .seed = 21},
                  .simulation_seed = 22,
                  .tracks_hz = 23,
                  .simulated = true}});
  for (const RunPhase phase : {RunPhase::stopped, RunPhase::running, RunPhase::paused, RunPhase::stopping}) {
    add(PhaseChanged{phase});
  }
  add(ExclusionsChanged{{{{LinkId{1}, LinkId{4}}}}});
  using enum DeadCause;
  for (const DeadCause cause : {paused, leaderless, storage, backlog, large_backlog}) {
    add(DeadTime{.cause = cause, .during = {t0, t0 + 1s}});
  }
  add(DeadTime{.cause = module, .during = {t0, t0 + 2s}, .module = ModuleId{2}, .type = "beam"});
  return all;
}

PageBody page_body() {
  PageBody body{.events = events(),
                .packs = {{.blob = blob, .index_size = 200, .index_checksum = Checksum{0x1122334455667788}}},
                .saved = {{.trigger = trigger_id(run, 1), .packs = {0}, .missing = gaps()}}};
  const ActiveModules active{.hits = {{.link = LinkId{9}, .t = t0 - 3ns, .charge = -40}}, .neighbours = 1};
  for (const Selector& selector :
       std::vector<Selector>{ListedModules{{ModuleId{2}, ModuleId{0}}}, AllModules{}, RandomModules{2},
                             SequentialModules{3}, active}) {
    body.accepted.push_back(
        {.trigger = trigger_id(run, body.accepted.size() + 1),
         .decision =
             {.key = "k\u00e9y", .t = t0, .before = 1us, .after = 2us, .type = "beam", .selector = selector},
         .cursor = 1,
         .modules = {ModuleId{0}, ModuleId{2}}});
  }
  return body;
}

PageHeader page_header() {
  const PageContents contents{.pages = {PageNumber{1}, PageNumber{9}},
                              .accepted = {{{trigger_id(run, 0), trigger_id(run, 6)}}},
                              .saved = {{{trigger_id(run, 1), trigger_id(run, 2)}}},
                              .windows = {{{t0 - 1us, t0 + 2us}}},
                              .events = {{{run, run + 1}}}};
  return {
      .epoch = Epoch{4},
      .number = PageNumber{9},
      .written_at = t0 + 1s,
      .state = {.run = run,
                .phase = RunPhase::paused,
                .counts = {.accepted = 15, .saved = 14, .incomplete = 13, .refused = 12, .bytes_fetched = 11},
                .cursor = 1,
                .run_page = PageNumber{6},
                .unsaved_from = PageNumber{7},
                .excluded = {{{LinkId{1}, LinkId{4}}}},
                .draining = {{{RunNumber{2}, RunNumber{3}}}},
                .released = {{{RunNumber{1}, RunNumber{2}}}},
                .retired = {StorageId{0}, StorageId{1}}},
      .firmly_retired = {StorageId{1}},
      .contents = contents,
      .catalog = {{.last_page = blob, .contents = contents}}};
}

TEST(Golden, Page) {
  PageHeader header = page_header();
  header.format = 1;
  expect_golden("page.1", Bytes::join(std::array{encode(header, 1), encode(page_body(), 1)}));

  const Page page = parse_page(blob, read_golden("page.1")).value();
  EXPECT_EQ(encode(page.header, newest_version).text(), encode(header, newest_version).text());
  EXPECT_EQ(encode(page.body().value(), newest_version).text(), encode(page_body(), newest_version).text());
}

TEST(Golden, PackIndex) {
  const Piece piece{.links = {LinkId{6}, LinkId{8}}, .ranges = {samples(0, 10), samples(20, 21)}};
  const Bytes bytes = Bytes::copy_of("seventeen samples of 2 bytes each.");
  const PieceContents contents{
      .gaps = gaps(), .size = bytes.size(), .checksum = piece_checksum(piece, gaps(), bytes.view())};
  expect_golden("pack-index.1",
                encode(PackIndex{.pieces = {{.piece = piece, .contents = contents, .stored_size = 21}}},
                       newest_version));
}

/// Three channels whose noise grows from nothing to all 16 bits, so that groups of many widths occur.
TEST(Golden, CompressedSamples) {
  std::vector<uint16_t> values(size_t{3} * 190);
  for (uint32_t i = 0; i < values.size(); ++i) {
    values[i] = static_cast<uint16_t>(i % 3 * 1000 + (i * i * 2654435761U >> 16) % (1U << (i / 34)));
  }
  const ByteView raw = std::as_bytes(std::span(values));
  const std::string file = "pack-samples.1";
  Buffer compressed(compression_room(raw.size()));
  expect_golden(file, compressed.share(0, compress_samples(raw, 3, compressed.span())));

  std::vector<uint16_t> expanded(values.size());
  EXPECT_TRUE(expand_samples(read_golden(file).view(), 3, std::as_writable_bytes(std::span(expanded))));
  EXPECT_EQ(expanded, values);
}

/// Two links of 35 channels and 41 samples. The noise grows with the channel, from nothing to all 16 bits.
TEST(Golden, RiceCodedPiece) {
  constexpr Geometry detector{1, 2, 35, 1us};
  std::vector<uint16_t> values(size_t{2} * 41 * 35);
  for (uint32_t i = 0; i < values.size(); ++i) {
    values[i] = static_cast<uint16_t>(i % 35 * 1000 + (i * i * 2654435761U >> 16) % (1U << (i % 35 % 17)));
  }
  const Bytes raw = Bytes::copy_of(std::as_bytes(std::span(values)));
  std::array pieces{StoredPiece{{{LinkId{0}, LinkId{2}}, {samples(0, 41)}}}};
  expect_golden("pack-samples.2", store_pieces(pieces, {&raw, 1}, detector));

  const Bytes stored = read_golden("pack-samples.2");
  EXPECT_EQ(stored.view()[0], std::byte{41});
  std::vector<uint16_t> expanded(values.size());
  EXPECT_TRUE(expand_piece(stored.view(), {2, 35}, std::as_writable_bytes(std::span(expanded))));
  EXPECT_EQ(expanded, values);
}

TEST(Golden, Segment) {
  const SegmentName name{.run = run, .number = 12, .salt = 0x5a17};
  std::vector<SegmentEntry> entries;
  std::vector<Bytes> parts;
  for (const BlobKind kind : {BlobKind::pack, BlobKind::opening_page, BlobKind::page}) {
    const Bytes bytes = Bytes::copy_of(fmt::format("blob number {}", entries.size()));
    entries.push_back({.id = blob.id,
                       .label = {.kind = kind, .run = run, .epoch = Epoch{4}, .page = PageNumber{9}},
                       .checksum = checksum(bytes.view()),
                       .size = static_cast<uint32_t>(bytes.size()),
                       .offset = static_cast<uint32_t>(total_size(parts)),
                       .partner = StorageId{5}});
    encode_entry(entries.back(), bytes, name.salt, parts);
  }
  parts.push_back(Bytes::copy_of(std::string(block_bytes - total_size(parts), '\0')));
  parts.push_back(encode_footer(entries, block_bytes, name.salt));
  EXPECT_EQ(name.file(), "run3-00000012-0000000000005a17.seg1");
  expect_golden(fmt::format("segment.{}", segment_format), Bytes::join(parts));
}

}  // namespace
}  // namespace pluck
