// Follows the records as they are saved, across rolls, until no run is open. For each one with a sample of at
// least THRESHOLD it prints the run and the trigger.
//
// Usage: online_filter CONFIGURATION FIRST_RUN THRESHOLD
#include <pluck/client/record_follower.h>
#include <pluck/config/load.h>

#include <cstring>

namespace {

class PeakFilter final : public pluck::SampleSink {
 public:
  explicit PeakFilter(int threshold) : threshold_(threshold) {}

  void begin_record(const pluck::Record& /*record*/) override { peak_ = 0; }

  void on_samples(const pluck::Record& /*record*/, pluck::LinkId /*link*/, pluck::SampleRange /*range*/,
                  pluck::ByteView samples) override {
    for (uint16_t value = 0; !samples.empty(); samples = samples.subspan(sizeof value)) {
      std::memcpy(&value, samples.data(), sizeof value);
      peak_ = std::max(peak_, value);
    }
  }

  void end_record(const pluck::Record& record) override {
    if (peak_ >= threshold_) {
      fmt::print("{} {}\n", pluck::run_of(record.accepted.trigger).value, record.number());
    }
  }

 private:
  int threshold_;
  uint16_t peak_ = 0;
};

pluck::Result<> follow(const char* file, pluck::RunNumber first_run, PeakFilter filter) {
  const auto config = pluck::load_config(file);
  PLUCK_TRY(config);
  const auto client = pluck::Client::connect(*config);
  PLUCK_TRY(client);
  auto follower = pluck::RecordFollower::open(**client, {}, {.first_run = first_run});
  PLUCK_TRY(follower);
  for (;;) {
    const auto records = follower->next();
    PLUCK_TRY(records);
    if (records->empty()) {
      return {};
    }
    PLUCK_TRY(follower->read_samples(*records, filter));
    std::fflush(stdout);
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    fmt::print(stderr, "Usage: online_filter CONFIGURATION FIRST_RUN THRESHOLD\n");
    return 2;
  }
  const pluck::Result<> done =
      follow(argv[1], pluck::RunNumber(std::stoul(argv[2])), PeakFilter(std::stoi(argv[3])));
  if (!done) {
    fmt::print(stderr, "{}\n", done.error().message);
  }
  return done ? 0 : 1;
}
