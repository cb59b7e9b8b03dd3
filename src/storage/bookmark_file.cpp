#include "storage/bookmark_file.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <fstream>
#include <sstream>

#include "core/files.h"
#include "format/envelope.h"
#include "storage/farewell.h"
#include "storage/page_note_file.h"

namespace pluck {
namespace {

/// Its name ends as the bookmark's does, so that an operator deletes both.
std::filesystem::path page_note_beside(std::filesystem::path bookmark) {
  return bookmark.replace_extension(".page.bookmark");
}

template <class Value>
std::optional<Value> read_envelope(const std::filesystem::path& path) {
  const std::ifstream stream(path, std::ios::binary);
  const std::string bytes = (std::ostringstream() << stream.rdbuf()).str();
  std::optional<Value> value = open_envelope<Value>(std::as_bytes(std::span(bytes)));
  if (stream && !value) {
    spdlog::warn("{} is damaged, and is not used", path.native());
  }
  return value;
}

class BookmarkFile final : public BookmarkStore {
 public:
  BookmarkFile(SocketWorld& world, std::filesystem::path path, std::string node)
      : world_(world), node_(std::move(node)), path_(std::move(path)), note_(page_note_beside(path_)) {}

  std::optional<Bookmark> load() override {
    std::optional<Bookmark> bookmark = read_bookmark(path_);
    if (bookmark) {
      era_ = bookmark->position().era;
      noted_ = bookmark->acknowledged =
          std::max(bookmark->acknowledged, Farewell(node_, *era_).read().value_or(LogPlace{}));
    }
    return bookmark;
  }

  void store(const Bookmark& bookmark, std::function<void(Result<>)> done) override {
    era_ = bookmark.position().era;
    boost::asio::post(writer_, [this, bytes = in_envelope(bookmark), done = std::move(done)] {
      world_.post([done, result = replace_file(path_, bytes.text())] { done(result); });
    });
  }

  void note_page(LogPlace page, std::function<void(Result<>)> done) override {
    noted_ = page;
    boost::asio::post(note_writer_, [this, bytes = in_envelope(page), done = std::move(done)] {
      world_.post([done, result = note_.write(bytes.view())] { done(result); });
    });
  }

  void leave_farewell() override {
    if (era_ && std::exchange(in_farewell_, noted_) != noted_) {
      boost::asio::post(writer_, [farewell = Farewell(node_, *era_), page = noted_] {
        if (const Result<> written = farewell.write(page); !written) {
          spdlog::error("a copy of the folder cannot tell that the log has reached page {}: {}", page.page,
                        written.error().message);
        }
      });
    }
  }

 private:
  SocketWorld& world_;
  std::string node_;
  std::optional<EraId> era_;
  LogPlace noted_;
  LogPlace in_farewell_;
  std::filesystem::path path_;
  PageNoteFile note_;
  boost::asio::thread_pool writer_{1};
  boost::asio::thread_pool note_writer_{1};  ///< Commits wait for it, so it must not queue behind the other.
};

}  // namespace

std::filesystem::path bookmark_path(const Config& config, const Node& node) {
  return config.dir / (node.name + ".bookmark");
}

std::optional<Bookmark> read_bookmark(const std::filesystem::path& path) {
  return with_page_note(read_envelope<Bookmark>(path), read_envelope<LogPlace>(page_note_beside(path)));
}

std::unique_ptr<BookmarkStore> open_bookmark_file(SocketWorld& world, const Config& config,
                                                  const Node& node) {
  return std::make_unique<BookmarkFile>(world, bookmark_path(config, node), node.name);
}

}  // namespace pluck
