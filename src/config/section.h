// Typed, range-checked reading of a TOML file.
//
// A wrong value is noted in the Document and replaced by a harmless one, so reading goes on and the user
// hears of all mistakes at once. A key that nobody has asked for is a mistake too.
#pragma once

#include <toml++/toml.h>

#include <deque>
#include <filesystem>
#include <initializer_list>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "config/parse.h"
#include "core/result.h"
#include "core/units.h"

namespace pluck {

class Document;

/// Inclusive.
template <class T>
struct Bounds {
  T least;
  T most;
};

/// One table, which may be absent. A getter without a fallback requires its key.
class Section {
 public:
  Section(Document& document, const toml::table* table, std::string path)
      : document_(document), table_(table), path_(std::move(path)) {}

  bool has(std::string_view key) { return find(key) != nullptr; }
  bool has_list(std::string_view key);
  std::vector<std::string> keys() const;

  int64_t integer(std::string_view key, Bounds<int64_t> bounds, std::optional<int64_t> fallback = {});
  double number(std::string_view key, Bounds<double> bounds, std::optional<double> fallback = {});
  /// Written in seconds.
  Duration duration(std::string_view key, Bounds<Duration> bounds, std::optional<Duration> fallback = {});
  bool flag(std::string_view key, bool fallback);
  std::string text(std::string_view key, std::optional<std::string> fallback = {});
  /// The place in `names` of the key's text.
  size_t choice(std::string_view key, std::initializer_list<std::string_view> names,
                std::optional<size_t> fallback = {});
  /// Absolute and without symbolic links, whether or not it exists. It is relative to the file.
  std::filesystem::path folder(std::string_view key, const std::string& written);
  /// The same, but it keeps the links in `written`, and so never looks at a mount that may hang.
  std::filesystem::path unvisited_folder(std::string_view key, const std::string& written);

  /// These take one value as a list of one, and an absent key as an empty list.
  std::vector<int64_t> integers(std::string_view key, Bounds<int64_t> bounds);
  std::vector<std::string> texts(std::string_view key);
  std::vector<Section*> sections(std::string_view key);

  Section& section(std::string_view key);

  /// Notes a mistake at the key's line, or at the table's if the key is absent.
  void refuse(std::string_view key, std::string_view cause);

 private:
  friend class Document;

  const toml::node* find(std::string_view key);
  const toml::node* find(std::string_view key, bool optional);
  std::vector<const toml::node*> items(std::string_view key);
  int64_t integer_of(const toml::node& node, std::string_view key, Bounds<int64_t> bounds);
  std::string text_of(const toml::node& node, std::string_view key);
  void refuse(const toml::node* node, std::string_view key, std::string_view cause);
  std::filesystem::path base_of(std::string_view key, const std::string& written);
  std::string path_of(std::string_view key) const;
  template <class T>
  T noted(std::string_view key, T value);

  Document& document_;
  const toml::table* table_;
  std::string path_;
  std::set<std::string, std::less<>> asked_;
};

class Document {
 public:
  Document(std::string_view text, std::filesystem::path file);
  Document(const Document&) = delete;
  Document& operator=(const Document&) = delete;

  Section& root() { return sections_.front(); }

  /// Call once, after every known key has been asked for.
  void refuse_unknown_keys();
  /// The mistakes noted so far, if any.
  Result<> verdict() const;
  /// What the getters have returned. Those of a list, or of tables that repeat, are joined by commas.
  const KeyValues& values() const { return values_; }

 private:
  friend class Section;

  std::string advice_on(const Section& section, std::string_view unknown) const;
  void note(uint32_t line, std::string_view mistake);

  std::filesystem::path file_;
  toml::table table_;
  std::deque<Section> sections_;
  std::vector<std::string> mistakes_;
  KeyValues values_;
};

}  // namespace pluck
