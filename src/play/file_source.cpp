// A file is cut into chunks of whole lines. A first pass, on several threads, finds when each chunk's lines
// are due. Playing then merges the chunks, and parses each line again as it is taken. So a line costs 16
// bytes while it waits, and nothing at all in the later chunks of a huge file, whose schedules are made again
// when needed.
//
// A chunk is played only if it still has its checksum, so a file that is rewritten meanwhile sends no
// decision that the first pass has not seen. The file is not mapped, since its truncation would then kill the
// process.
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <queue>
#include <string>
#include <thread>
#include <vector>

#include "core/bytes.h"
#include "core/cores.h"
#include "play/line_source.h"

namespace pluck {
namespace {

constexpr size_t chunk_bytes = 256U << 10;
constexpr size_t probe_bytes = 4096;
constexpr size_t max_kept_lines = 8U << 20;
constexpr unsigned max_threads = 8;

struct Scheduled {
  Duration send{};    ///< From the origin, or the least Duration for "at once".
  uint32_t line = 0;  ///< In its chunk, from 0.
  uint32_t offset = 0;

  friend auto operator<=>(const Scheduled&, const Scheduled&) = default;
};

struct Chunk {
  uint64_t offset = 0;
  size_t size = 0;
  Checksum checksum{};
  bool is_open = false;
  std::string text{};  ///< Only while it is surveyed or played.
  uint64_t lines = 0;
  uint64_t first_line = 0;
  std::optional<Duration> first_send{};
  std::vector<Scheduled> schedule{};  ///< The next to be due comes last.
};

class FileSource final : public LineSource {
 public:
  FileSource(int descriptor, DetectorTime origin, Duration clock_offset)
      : descriptor_(descriptor), clock_offset_(clock_offset), survey_origin_(origin) {}

  Result<> prepare(uint64_t size) {
    cut_into_chunks(size);
    return survey();
  }

  void start(DetectorTime origin) override {
    origin_ = origin;
    started_at_ = detector_now(clock_offset_);
  }

  std::optional<DetectorTime> next_due() override {
    if (heads_.empty()) {
      return std::nullopt;
    }
    return origin_ + std::max(heads_.top().first, -origin_.time_since_epoch());
  }

  DecisionLine take() override {
    const size_t place = heads_.top().second;
    heads_.pop();
    Chunk& chunk = chunks_[place];
    if (!chunk.is_open) {
      open(chunk);
    }
    const Scheduled next = chunk.schedule.at(chunk.schedule.size() - 1);
    chunk.schedule.pop_back();
    const uint64_t number = chunk.first_line + next.line;
    std::optional<DecisionLine> line =
        chunk.text.empty() ? std::nullopt
                           : parser_.parse(line_at(chunk, next.offset), number, origin_, started_at_);
    if (chunk.schedule.empty()) {
      drop(chunk);
    } else {
      heads_.emplace(chunk.schedule.back().send, place);
    }
    return line ? std::move(*line)
                : DecisionLine{.number = number, .problem = "the file changed while it was played"};
  }

  Result<> wait(Duration limit) override {
    std::this_thread::sleep_for(limit);
    return {};
  }

  bool finished() override { return heads_.empty(); }

  bool has_text_of(int descriptor) const override {
    const auto is_there = [&](const Chunk& chunk) {
      return checksum_of({.text = read(descriptor, chunk.offset, chunk.size)}) == chunk.checksum;
    };
    return read(descriptor, chunks_.back().offset + chunks_.back().size, 1).empty() &&
           std::ranges::all_of(chunks_, is_there);
  }

 private:
  static std::string_view line_at(const Chunk& chunk, size_t offset) {
    const std::string_view rest = std::string_view(chunk.text).substr(offset);
    return rest.substr(0, rest.find('\n'));
  }

  /// It is shorter if the file has shrunk or cannot be read.
  static std::string read(int descriptor, uint64_t offset, size_t size) {
    std::string text(size, '\0');
    text.resize(std::max<ssize_t>(0, pread(descriptor, text.data(), size, static_cast<off_t>(offset))));
    return text;
  }

  /// Where the line that holds this offset ends, newline included.
  uint64_t end_of_line(uint64_t offset, uint64_t file_size) const {
    for (; offset < file_size; offset += probe_bytes) {
      if (const size_t newline = read(descriptor_, offset, probe_bytes).find('\n');
          newline != std::string::npos) {
        return std::min(offset + newline + 1, file_size);
      }
    }
    return file_size;
  }

  void cut_into_chunks(uint64_t file_size) {
    for (uint64_t offset = 0; offset < file_size;) {
      const uint64_t end = end_of_line(offset + chunk_bytes, file_size);
      // What is left out belongs to a last line that is too long even without it.
      chunks_.push_back({.offset = offset, .size = std::min(end - offset, chunk_bytes + max_line_bytes + 1)});
      offset = end;
    }
  }

  Result<> survey() {
    std::atomic<bool> is_whole = true;
    std::atomic<size_t> next_chunk = 0;
    std::atomic<size_t> lines_seen = 0;
    const auto work = [&] {
      DecisionParser parser;
      for (size_t place = next_chunk++; place < chunks_.size(); place = next_chunk++) {
        Chunk& chunk = chunks_[place];
        chunk.text = read(descriptor_, chunk.offset, chunk.size);
        if (chunk.text.size() < chunk.size) {
          is_whole = false;
        }
        chunk.checksum = checksum_of(chunk);
        make_schedule(chunk, parser);
        std::string().swap(chunk.text);
        if (lines_seen.fetch_add(chunk.schedule.size()) > max_kept_lines) {
          drop(chunk);
        }
      }
    };
    std::vector<std::future<void>> helpers;
    while (helpers.size() + 1 < std::min<size_t>({chunks_.size(), available_cores(), max_threads})) {
      helpers.push_back(std::async(std::launch::async, work));
    }
    work();
    std::ranges::for_each(helpers, &std::future<void>::get);
    if (!is_whole) {
      return failure("the file cannot be read to its end, or is being rewritten");
    }

    uint64_t line = 1;
    for (size_t place = 0; place < chunks_.size(); ++place) {
      chunks_[place].first_line = std::exchange(line, line + chunks_[place].lines);
      if (const std::optional<Duration> send = chunks_[place].first_send) {
        heads_.emplace(*send, place);
      }
    }
    return {};
  }

  void make_schedule(Chunk& chunk, DecisionParser& parser) const {
    uint32_t line = 0;
    for (size_t offset = 0; offset < chunk.text.size(); ++line) {
      const std::string_view text = line_at(chunk, offset);
      if (const std::optional<DecisionLine> parsed = parser.parse(text, 0, survey_origin_, surveyed_at_)) {
        const Duration send = parsed->problem ? Duration::min() : parsed->send - survey_origin_;
        chunk.schedule.push_back({send, line, static_cast<uint32_t>(offset)});
      }
      offset += text.size() + 1;
    }
    chunk.lines = line;
    chunk.schedule.shrink_to_fit();
    std::ranges::sort(chunk.schedule, std::greater{});
    if (!chunk.schedule.empty()) {
      chunk.first_send = chunk.schedule.back().send;
    }
  }

  static Checksum checksum_of(const Chunk& chunk) { return checksum(std::as_bytes(std::span(chunk.text))); }

  /// Reads a chunk for playing. One that has changed gets no text, which makes each of its lines invalid.
  void open(Chunk& chunk) {
    chunk.is_open = true;
    chunk.text = read(descriptor_, chunk.offset, chunk.size);
    if (chunk.text.size() < chunk.size || checksum_of(chunk) != chunk.checksum) {
      chunk.text.clear();
    }
    if (chunk.schedule.empty() && chunk.text.empty()) {
      for (uint32_t line = chunk.lines; line-- > 0;) {
        chunk.schedule.push_back({Duration::min(), line});
      }
    } else if (chunk.schedule.empty()) {
      make_schedule(chunk, parser_);
    }
  }

  static void drop(Chunk& chunk) {
    chunk.schedule = std::vector<Scheduled>();
    std::string().swap(chunk.text);
  }

  using Head = std::pair<Duration, size_t>;

  int descriptor_;
  Duration clock_offset_;
  DetectorTime survey_origin_;
  DetectorTime surveyed_at_ = detector_now(clock_offset_);
  DetectorTime origin_;
  DetectorTime started_at_;
  std::vector<Chunk> chunks_;
  /// The next send of each chunk that has lines left.
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads_;
  DecisionParser parser_;
};

}  // namespace

Result<std::unique_ptr<LineSource>> open_file_source(int descriptor, DetectorTime origin,
                                                     Duration clock_offset) {
  struct stat facts{};
  if (fstat(descriptor, &facts) != 0 || facts.st_size == 0) {
    return open_stream_source(descriptor, clock_offset);
  }
  auto source = std::make_unique<FileSource>(descriptor, origin, clock_offset);
  PLUCK_TRY(source->prepare(facts.st_size));
  return source;
}

}  // namespace pluck
