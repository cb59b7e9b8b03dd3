// One machine of the model: a readout node, a builder and a storage node that only move and sync bytes.
#include <sys/eventfd.h>

#include <cmath>
#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>
#include <unordered_map>
#include <utility>

#include "wire.h"

// Writes whatever has gathered in one go, syncs it, and hands its callbacks back.
class Disk {
 public:
  const int wake = eventfd(0, EFD_NONBLOCK);

  explicit Disk(const char* path) : fd_(open(path, O_WRONLY | O_CREAT | O_TRUNC | O_DIRECT, 0600)) {
    require(fd_ >= 0, path);
    unlink(path);
    std::thread([this] { run(); }).detach();
  }

  void write(size_t bytes, std::function<void()> then) {
    std::lock_guard lock(mutex_);
    bytes_ += bytes;
    waiting_.push_back(std::move(then));
    work_.notify_one();
  }

  void report() {
    std::unique_lock lock(mutex_);
    const auto synced = std::exchange(synced_, {});
    lock.unlock();
    for (const auto& then : synced) {
      then();
    }
  }

 private:
  void run() {
    const char* size = std::getenv("FLOOR_FILE_MB");
    const off_t file_bytes = (size != nullptr ? std::atol(size) : 1024) << 20;
    for (off_t at = 0; at < file_bytes; at += kBallastBytes) {
      require(pwrite(fd_, ballast(), kBallastBytes, at) > 0, "write");
    }
    for (off_t at = 0;;) {
      std::unique_lock lock(mutex_);
      work_.wait(lock, [&] { return !waiting_.empty(); });
      const auto batch = std::exchange(waiting_, {});
      size_t left = (std::exchange(bytes_, 0) + 4095) & ~size_t{4095};
      lock.unlock();
      while (left > 0) {
        const ssize_t count = pwrite(fd_, ballast(), std::min(left, kBallastBytes), at);
        require(count > 0, "write");
        left -= count;
        at = (at + count) % (file_bytes - kBallastBytes);
      }
      require(fdatasync(fd_) == 0, "sync");
      lock.lock();
      synced_.insert(synced_.end(), batch.begin(), batch.end());
      eventfd_write(wake, 1);
    }
  }

  int fd_;
  std::mutex mutex_;
  std::condition_variable work_;
  size_t bytes_ = 0;
  std::vector<std::function<void()>> waiting_, synced_;
};

class Host {
 public:
  Host(const std::vector<std::string>& addresses, int self, const char* file)
      : self_(self),
        hosts_(addresses.size() - kControlHosts),
        wire_(addresses),
        disk_(file),
        unacknowledged_(hosts_),
        random_(self) {
    wire_.listen_as(self);
    wire_.wake_on(disk_.wake);
    wire_.on_message = [this](Connection& from, const Message& m) { handle(from, m); };
  }

  void run() {
    for (;;) {
      wire_.poll(jobs_.empty() ? 1000 : 2);
      disk_.report();
      hedge();
    }
  }

 private:
  static constexpr int kFetchChannel = 0, kStoreChannel = 2, kSecondFetchChannel = 4, kRelayChannel = 6;

  struct Job {
    Message orders;
    Connection* leader = nullptr;
    double began = 0, fetched = 0, synced_here = INFINITY, last_copy_sent = 0;
    std::set<int> sources, asked_again;
    int copies = 0;
    uint32_t sent = 0;
    std::vector<int> asked;
  };

  struct Batch {
    Connection* leader;
    Message report;
    int parts = kGroupSize;
  };

  void handle(Connection& from, const Message& m) {
    switch (m.kind) {
      case Kind::batch:
        return relay(from, m);
      case Kind::job:
        return begin(from, m);
      case Kind::fetch:
        return wire_.send(
            from, {.kind = Kind::samples, .ballast = m.bytes, .id = m.id, .answered_by = uint16_t(self_)});
      case Kind::samples:
        if (jobs_.contains(m.id) && jobs_.at(m.id).sources.erase(m.answered_by) &&
            jobs_.at(m.id).sources.empty()) {
          store(m.id);
        }
        return;
      case Kind::store:
        return disk_.write(m.ballast, [this, &from, m] {
          wire_.send(from,
                     {.kind = Kind::stored, .id = m.id, .bytes = m.ballast, .answered_by = uint16_t(self_)});
        });
      case Kind::stored:
        unacknowledged_[m.answered_by] -= m.bytes;
        return count_copy(m.id);
      case Kind::freeze:
        usleep(m.freeze_ms * 1000);
        return;
      case Kind::done:
        return gather(m);
    }
  }

  // Hands a batch on to each host of this group, and answers for them all.
  void relay(Connection& leader, Message m) {
    batches_[m.id] = {&leader, {.kind = Kind::done, .id = m.id}};
    m.kind = Kind::job;
    for (int i = 0; i < kGroupSize; ++i) {
      wire_.send(wire_.to(self_ / kGroupSize * kGroupSize + i, kRelayChannel), m);
    }
  }

  void gather(const Message& part) {
    Batch& batch = batches_.at(part.id);
    batch.report.bytes += part.bytes;
    batch.report.store_ms = std::max(batch.report.store_ms, part.store_ms);
    batch.report.own_disk_ms = std::max(batch.report.own_disk_ms, part.own_disk_ms);
    if (--batch.parts > 0) {
      return;
    }
    wire_.send(*batch.leader, batch.report);
    batches_.erase(part.id);
  }

  void begin(Connection& leader, const Message& m) {
    Job& job = jobs_[m.id] = {.orders = m, .leader = &leader, .began = now_ms()};
    for (int source = 0; source < hosts_; ++source) {
      if (m.fetch_from_each[source / kGroupSize] == 0 || source == self_) {
        continue;
      }
      job.sources.insert(source);
      fetch(job, source, kFetchChannel);
      earn_hedge();
    }
    if (job.sources.empty()) {
      store(m.id);
    }
  }

  void fetch(Job& job, int source, int channel) {
    const uint32_t bytes = job.orders.fetch_from_each[source / kGroupSize];
    wire_.send(wire_.to(source, channel + job.orders.lane),
               {.kind = Kind::fetch, .id = job.orders.id, .bytes = bytes});
    job.sent += bytes;
  }

  void store(uint64_t id) {
    Job& job = jobs_.at(id);
    job.fetched = now_ms();
    if (job.orders.first_copy_local) {
      disk_.write(job.orders.bytes, [this, id] {
        if (jobs_.contains(id)) {
          jobs_.at(id).synced_here = now_ms();
        }
        count_copy(id);
      });
    } else {
      send_copy(job);
    }
    send_copy(job);
  }

  // To the partner that owes the fewest bytes.
  void send_copy(Job& job) {
    const int among = job.orders.partners_in_group ? kGroupSize : hosts_;
    const int partners = std::min<int>(job.orders.partners, among - 1);
    const int stride = among / (partners + 1);
    const int first = random_() % partners;
    int best = -1;
    for (int i = 0; i < partners; ++i) {
      const int partner = self_ / among * among + (self_ + stride * (1 + (first + i) % partners)) % among;
      if (std::ranges::count(job.asked, partner) == 0 &&
          (best < 0 || unacknowledged_[partner] < unacknowledged_[best])) {
        best = partner;
      }
    }
    job.last_copy_sent = now_ms();
    if (best < 0) {
      return;
    }
    job.asked.push_back(best);
    job.sent += job.orders.bytes;
    unacknowledged_[best] += job.orders.bytes;
    wire_.send(wire_.to(best, kStoreChannel + job.orders.lane),
               {.kind = Kind::store, .ballast = job.orders.bytes, .id = job.orders.id});
  }

  // An overdue copy goes to one more partner, and an overdue fetch over another connection.
  void hedge() {
    const double now = now_ms();
    for (auto& [id, job] : jobs_) {
      if (job.orders.hedge_ms == 0 || now - std::max(job.began, job.last_copy_sent) < job.orders.hedge_ms) {
        continue;
      }
      if (job.sources.empty() && spend_hedge()) {
        send_copy(job);
      }
      for (const int source : job.sources) {
        if (job.asked_again.contains(source) || !spend_hedge()) {
          continue;
        }
        job.asked_again.insert(source);
        fetch(job, source, kSecondFetchChannel);
      }
    }
  }

  // A budget of a tenth of all requests keeps hedges from feeding an overload.
  void earn_hedge() { hedges_allowed_ = std::min(hedges_allowed_ + 0.1, 20.0); }

  bool spend_hedge() {
    if (hedges_allowed_ < 1) {
      return false;
    }
    hedges_allowed_ -= 1;
    return true;
  }

  void count_copy(uint64_t id) {
    const auto found = jobs_.find(id);
    if (found == jobs_.end() || ++found->second.copies < 2) {
      return;
    }
    const Job& job = found->second;
    wire_.send(*job.leader, {.kind = Kind::done,
                             .id = id,
                             .bytes = job.sent,
                             .fetch_ms = float(job.fetched - job.began),
                             .store_ms = float(now_ms() - job.fetched),
                             .own_disk_ms = float(std::min(job.synced_here, now_ms()) - job.fetched)});
    earn_hedge();
    jobs_.erase(found);
  }

  int self_, hosts_;
  Wire wire_;
  Disk disk_;
  std::unordered_map<uint64_t, Job> jobs_;
  std::unordered_map<uint64_t, Batch> batches_;
  std::vector<int64_t> unacknowledged_;
  double hedges_allowed_ = 20;
  std::mt19937 random_;
};

int main(int argc, char** argv) {
  require(argc == 4, "usage: host ADDRESS_FILE OWN_LINE_FROM_0 SCRATCH_FILE");
  Host(read_addresses(argv[1]), std::atoi(argv[2]), argv[3]).run();
}
