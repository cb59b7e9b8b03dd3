#include "storage/stamp_file.h"

#include "core/files.h"
#include "format/envelope.h"

namespace pluck {
namespace {

constexpr std::string_view stamp_prefix = "stamp-";
/// Version 1 kept there whatever any client or peer had told it. They are never read.
constexpr std::string_view old_orders_prefix = "orders-";

}  // namespace

std::vector<FolderStamp> read_stamps(const std::filesystem::path& folder) {
  std::vector<FolderStamp> stamps;
  std::error_code absent;
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(folder, absent)) {
    if (file.filename().native().starts_with(stamp_prefix)) {
      const std::string text = read_if_there(file, max_body_bytes).value_or("");
      if (std::optional<FolderStamp> stamp = open_envelope<FolderStamp>(std::as_bytes(std::span(text)))) {
        stamps.push_back(std::move(*stamp));
      }
    }
  }
  return stamps;
}

void StampFile::on_listed(std::span<const Disk::File> files) {
  listed_.clear();
  for (const Disk::File& file : files) {
    // An empty stamp may be on its way: another node, or whoever copies files here, is about to write it.
    if (file.name == writing_ || (file.size == 0 && file.name.starts_with(stamp_prefix))) {
      continue;
    }
    if (file.name.starts_with(stamp_prefix) || file.name.starts_with(old_orders_prefix)) {
      listed_.push_back(file.name);
    }
    if (file.name.starts_with(stamp_prefix) && !read_.contains(file.name)) {
      read(file);
    }
  }
  std::erase_if(read_, [this](const auto& file) { return std::ranges::count(listed_, file.first) == 0; });
  std::erase_if(unreadable_,
                [this](const std::string& name) { return std::ranges::count(listed_, name) == 0; });
  if (std::ranges::count(listed_, file_) == 0) {
    file_.clear();
  }
}

/// A file that cannot be read is tried again after the next listing.
void StampFile::read(const Disk::File& file) {
  ++reading_;
  disk_.read(file.name, {0, std::min(file.size, max_body_bytes)},
             [this, name = file.name](const Result<Bytes>& bytes) {
               --reading_;
               if (bytes) {
                 read_[name] = open_envelope<FolderStamp>(bytes->view());
                 unreadable_.erase(name);
               } else {
                 unreadable_.insert(name);
               }
             });
}

std::vector<FolderStamp> StampFile::found() const {
  std::vector<FolderStamp> stamps;
  for (const auto& [name, stamp] : read_) {
    if (stamp) {
      stamps.push_back(*stamp);
    }
  }
  return stamps;
}

void StampFile::keep(const FolderStamp& stamp) {
  if (stamp.orders != wanted_.orders) {
    wanted_ = stamp;
    file_.clear();
  }
  if (writing_ || is_reading()) {
    return;
  }
  if (file_.empty()) {
    write();
    return;
  }
  for (const std::string& name : std::exchange(listed_, {})) {
    if (name != file_) {
      disk_.remove(name, [](const Result<>&) {});
    }
  }
}

/// Pages are freed only once a stamp says so. It gives its room back, since it replaces the last one.
void StampFile::write() {
  const std::string name = fmt::format("{}{:016x}", stamp_prefix, world_.random());
  writing_ = name;
  disk_.append(name, 0, {in_envelope(wanted_)}, Disk::Lane::freeing,
               [this, name, stamp = wanted_](const Result<>& written) {
                 writing_.reset();
                 synced_ = written ? stamp.orders.as_of : synced_;
                 if (!written) {
                   disk_.remove(name, [](const Result<>&) {});
                 } else if (stamp.orders == wanted_.orders) {
                   read_[name] = stamp;
                   file_ = name;
                 } else {
                   write();
                 }
               });
}

}  // namespace pluck
