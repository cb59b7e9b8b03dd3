#include "trigger/commit/page_encoding.h"

#include <absl/container/btree_map.h>

#include <array>
#include <bit>

#include "format/codec.h"
#include "log/catalog.h"

namespace pluck {
namespace {

/// Gathers triggers that come in any order, but mostly lie close together.
class TriggerBits {
 public:
  void add(TriggerId trigger) {
    if (word_ == words_.end() || word_->first != trigger.value / word_bits) {
      word_ = words_.try_emplace(trigger.value / word_bits).first;
    }
    word_->second |= uint64_t{1} << trigger.value % word_bits;
  }

  RangeSet<TriggerId> set() const {
    RangeSet<TriggerId> set;
    for (auto [number, bits] : words_) {
      for (; bits != 0; bits &= bits + (bits & -bits)) {
        const int first = std::countr_zero(bits);
        const TriggerId begin{number * word_bits + first};
        set.add({begin, begin + std::countr_one(bits >> first)});
      }
    }
    return set;
  }

 private:
  static constexpr uint64_t word_bits = 64;

  absl::btree_map<uint64_t, uint64_t> words_;
  absl::btree_map<uint64_t, uint64_t>::iterator word_ = words_.end();
};

/// Writes PageBody's fields in their own order, and makes those from Rows that the draft has left empty.
class BodyWriter {
 public:
  BodyWriter(const PageDraft& draft, Encoder& encoder, PageContents& contents)
      : draft_(draft), encoder_(encoder), contents_(contents) {}

  void write(FormatVersion version) {
    codec::for_each_field(draft_.body(), version, [this](const auto& field) { put(field); });
  }

 private:
  void put(const auto& field) { encoder_.put(field); }

  void put(const std::vector<Accepted>& /*none*/) {
    encoder_.put(draft_.accepted_count());
    for (const auto& [rows, decisions, is_dump] : draft_.acceptances()) {
      for (const TriggerRow& row : rows) {
        put_accepted(row, decisions.entries[rows.place_of(row)]);
        if (is_dump) {
          note_accepted_dump(contents_, row.id, row.window, row.decision.t);
        } else {
          note_accepted(contents_, row.id, row.window);
        }
      }
    }
  }

  /// The decision goes in as its client encoded it.
  void put_accepted(const TriggerRow& row, const BatchDecisions::Entry& entry) {
    static_assert(boost::pfr::tuple_size_v<Accepted> == 4);
    encoder_.put(row.id);
    encoder_.put_encoded(entry.encoded);
    encoder_.put(entry.cursor);
    encoder_.put(row.modules.size());
    for (const ModuleId module : row.modules) {
      encoder_.put(module);
    }
  }

  void put(const std::vector<Saved>& /*none*/) {
    TriggerBits saved;
    encoder_.put(draft_.saved_count());
    for (const PageDraft::Records& records : draft_.records()) {
      if (records.awaited == nullptr) {
        make_entries(records);
        for (const uint32_t place : records.rows.set()) {
          encoder_.put(entries_[place]);
          saved.add(entries_[place].trigger);
        }
      }
    }
    contents_.saved = saved.set();
  }

  void put(const std::vector<Interim>& /*none*/) {
    std::vector<Interim> interim;
    const RangeSet<LinkId>* awaited = nullptr;
    for (const PageDraft::Records& records : draft_.records()) {
      if (records.awaited != nullptr) {
        if (std::exchange(awaited, records.awaited.get()) != records.awaited.get()) {
          interim.push_back({*awaited});
        }
        make_entries(records);
        for (const uint32_t place : records.rows.set()) {
          interim.back().records.push_back(entries_[place]);
        }
      }
    }
    encoder_.put(interim);
  }

  void make_entries(const PageDraft::Records& records) {
    const RowSet rows = records.rows.set();
    for (const uint32_t place : rows) {
      Saved& entry = entries_[place];
      entry.trigger = records.rows[place].id;
      entry.packs.resize(0);
      entry.missing.clear();
      entry.lists.resize(0);
    }
    for (const PackUse& use : *records.uses) {
      if (!use.rows.overlaps(rows)) {
        continue;
      }
      const uint32_t list = draft_.place_of(use);
      for (const uint32_t place : use.rows& rows) {
        if (use.listed != 1) {
          entries_[place].lists.push_back({list, use.count});
        } else if (use.count > 0) {
          entries_[place].packs.push_back(list);
        }
      }
    }
    for (const auto& [place, missing] : records.gaps) {
      entries_[place].missing = missing;
      if (records.merges_gaps) {
        merge_gaps(entries_[place].missing);
      }
    }
  }

  const PageDraft& draft_;
  Encoder& encoder_;
  PageContents& contents_;
  std::array<Saved, RowSet::capacity> entries_;  ///< Of the Rows in hand, by place.
};

}  // namespace

EncodedPage encode_page(const PageText& text) {
  EncodedPage page{.header = text.header};
  Encoder body(page.header.format);
  body.reserve(text.most_bytes);
  PageContents contents;
  BodyWriter(text.draft, body, contents).write(page.header.format);
  page.header.contents = summarise(page.header.number, text.draft.body(), std::move(contents));
  page.header.contents.events.add(text.header.contents.events);
  page.parts = {encode(page.header, page.header.format), body.bytes()};
  page.sum = checksum(page.parts);
  return page;
}

}  // namespace pluck
