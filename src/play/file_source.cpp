// A file is cut into chunks of whole lines. A first pass, on several threads, finds when each chunk's lines
// are due. Playing then merges the chunks, and parses each line again as it is taken. So a line costs 16
// bytes while it waits, and nothing at all in the later chunks of a huge file, whose schedules are made again
// when needed.
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <future>
#include <queue>
#include <thread>
#include <vector>

#include "core/cores.h"
#include "play/line_source.h"

namespace pluck {
namespace {

constexpr size_t chunk_bytes = 256U << 10;
constexpr size_t max_kept_lines = 8U << 20;
constexpr unsigned max_threads = 8;

struct Scheduled {
  Duration send{};    ///< From the origin, or the least Duration for "at once".
  uint32_t line = 0;  ///< In its chunk, from 0.
  uint32_t offset = 0;

  friend auto operator<=>(const Scheduled&, const Scheduled&) = default;
};

struct Chunk {
  std::string_view text;
  uint64_t lines = 0;
  uint64_t first_line = 0;
  std::optional<Duration> first_send;
  std::vector<Scheduled> schedule;  ///< The next to be due comes last.
};

class FileSource final : public LineSource {
 public:
  FileSource(std::string_view mapped, DetectorTime origin, Duration clock_offset)
      : mapped_(mapped), clock_offset_(clock_offset), survey_origin_(origin) {
    cut_into_chunks();
    survey();
  }
  FileSource(const FileSource&) = delete;
  FileSource& operator=(const FileSource&) = delete;
  ~FileSource() override { munmap(const_cast<char*>(mapped_.data()), mapped_.size()); }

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
    if (chunk.schedule.empty()) {
      make_schedule(chunk, parser_);
    }
    const Scheduled next = chunk.schedule.at(chunk.schedule.size() - 1);
    chunk.schedule.pop_back();
    const uint64_t number = chunk.first_line + next.line;
    std::optional<DecisionLine> line =
        parser_.parse(line_at(chunk, next.offset), number, origin_, started_at_);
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

 private:
  static std::string_view line_at(const Chunk& chunk, size_t offset) {
    const std::string_view rest = chunk.text.substr(offset);
    return rest.substr(0, rest.find('\n'));
  }

  void cut_into_chunks() {
    for (std::string_view rest = mapped_; !rest.empty();) {
      const size_t size = std::min(rest.find('\n', chunk_bytes), rest.size() - 1) + 1;
      chunks_.push_back({rest.substr(0, size)});
      rest.remove_prefix(size);
      forget_text(chunks_.back());
    }
  }

  void survey() {
    std::atomic<size_t> next_chunk = 0;
    std::atomic<size_t> lines_seen = 0;
    const auto work = [&] {
      DecisionParser parser;
      for (size_t place = next_chunk++; place < chunks_.size(); place = next_chunk++) {
        Chunk& chunk = chunks_[place];
        make_schedule(chunk, parser);
        forget_text(chunk);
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

    uint64_t line = 1;
    for (size_t place = 0; place < chunks_.size(); ++place) {
      chunks_[place].first_line = std::exchange(line, line + chunks_[place].lines);
      if (const std::optional<Duration> send = chunks_[place].first_send) {
        heads_.emplace(*send, place);
      }
    }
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

  /// Lets the kernel have the pages back. They come from its cache again if they are touched.
  void forget_text(const Chunk& chunk) const {
    const size_t into_page = (chunk.text.data() - mapped_.data()) % sysconf(_SC_PAGESIZE);
    madvise(const_cast<char*>(chunk.text.data()) - into_page, chunk.text.size() + into_page, MADV_DONTNEED);
  }

  void drop(Chunk& chunk) const {
    chunk.schedule = std::vector<Scheduled>();
    forget_text(chunk);
  }

  using Head = std::pair<Duration, size_t>;

  std::string_view mapped_;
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
  const auto size = static_cast<size_t>(facts.st_size);
  const void* const mapped = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
  if (mapped == MAP_FAILED) {
    return failure("cannot map the file into memory: {}; `submit -` streams it instead",
                   std::strerror(errno));
  }
  return std::make_unique<FileSource>(std::string_view(static_cast<const char*>(mapped), size), origin,
                                      clock_offset);
}

}  // namespace pluck
