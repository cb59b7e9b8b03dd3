// What users write to choose records: times, lists of links, and files of trigger numbers.
#include "fuzz/target.h"
#include "output/text.h"
#include "records/query_text.h"

namespace pluck::fuzz {
namespace {

std::vector<Bytes> query_seeds() {
  std::vector<Bytes> seeds;
  for (const std::string_view text :
       {"2027-01-08T10:34:50.25Z", "2262-04-11 23:47:16,854775807+00:00", "1970-01-01T01:00+01",
        "1799145300000000000", "70-79,133,4294967294", "\xEF\xBB\xBF# chosen\r\n17\r\n\r\n 3-9 \r\n4"}) {
    seeds.push_back(Bytes::copy_of(text));
  }
  return seeds;
}

void parse_query_parts(ByteView input) {
  const Bytes text = Bytes::copy_of(input);
  if (const Result<DetectorTime> time = parse_time(text.text())) {
    PLUCK_CHECK(parse_time(fmt::to_string(nanoseconds(*time))).value() == *time);
  }
  if (const Result<RangeSet<uint64_t>> links = parse_number_list(text.text(), UINT32_MAX - 1)) {
    PLUCK_CHECK(links->ranges.back().end <= UINT32_MAX);
    PLUCK_CHECK(parse_number_list(list_ranges(*links), UINT32_MAX - 1).value() == *links);
  }
  if (const Result<RangeSet<uint64_t>> numbers = parse_trigger_lines(text.text())) {
    PLUCK_CHECK(parse_trigger_lines(fmt::to_string(fmt::join(range_names(*numbers), "\n"))).value() ==
                *numbers);
  }
}

}  // namespace

const Target query_target{query_seeds, parse_query_parts};

}  // namespace pluck::fuzz
