#include "storage/bookmark_file.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <fstream>
#include <sstream>

#include "core/files.h"
#include "format/envelope.h"

namespace pluck {
namespace {

class BookmarkFile final : public BookmarkStore {
 public:
  BookmarkFile(SocketWorld& world, std::filesystem::path path) : world_(world), path_(std::move(path)) {}

  std::optional<Bookmark> load() override { return read_bookmark(path_); }

  void store(const Bookmark& bookmark, std::function<void(Result<>)> done) override {
    boost::asio::post(writer_, [this, bytes = in_envelope(bookmark), done = std::move(done)] {
      world_.post([done, result = replace_file(path_, bytes.text())] { done(result); });
    });
  }

 private:
  SocketWorld& world_;
  std::filesystem::path path_;
  boost::asio::thread_pool writer_{1};
};

}  // namespace

std::filesystem::path bookmark_path(const Config& config, const Node& node) {
  return config.dir / (node.name + ".bookmark");
}

std::optional<Bookmark> read_bookmark(const std::filesystem::path& path) {
  const std::ifstream stream(path, std::ios::binary);
  const std::string bytes = (std::ostringstream() << stream.rdbuf()).str();
  std::optional<Bookmark> bookmark = open_envelope<Bookmark>(std::as_bytes(std::span(bytes)));
  if (stream && !bookmark) {
    spdlog::warn("{} is damaged, and is not used", path.native());
  }
  return bookmark;
}

std::unique_ptr<BookmarkStore> open_bookmark_file(SocketWorld& world, const Config& config,
                                                  const Node& node) {
  return std::make_unique<BookmarkFile>(world, bookmark_path(config, node));
}

}  // namespace pluck
