#include "format/page.h"

#include <array>

#include "format/codec.h"

namespace pluck {
namespace {

std::vector<uint32_t> each_once(std::vector<uint32_t> places) {
  std::ranges::sort(places);
  places.erase(std::unique(places.begin(), places.end()), places.end());
  return places;
}

bool are_below(std::span<const uint32_t> places, size_t limit) {
  return std::ranges::all_of(places, [limit](uint32_t place) { return place < limit; });
}

}  // namespace

std::string_view name_of(RunPhase phase) {
  constexpr std::array names{"stopped", "running", "paused", "stopping"};
  return names.at(static_cast<size_t>(phase));
}

std::string_view name_of(DeadCause cause) {
  constexpr std::array names{"paused",        "leaderless", "storage", "backlog",   "module",
                             "large_backlog", "readout",    "link",    "unsearched"};
  return names.at(static_cast<size_t>(cause));
}

std::vector<uint32_t> PageBody::packs_in(std::span<const ListPrefix> lists) const {
  std::vector<uint32_t> places;
  std::vector<bool> is_named(lists.empty() ? 0 : packs.size());
  for (const ListPrefix prefix : lists) {
    for (const uint32_t place : std::span(pack_lists[prefix.list]).first(prefix.packs)) {
      if (!is_named[place]) {
        is_named[place] = true;
        places.push_back(place);
      }
    }
  }
  std::ranges::sort(places);
  return places;
}

std::vector<uint32_t> PageBody::packs_of(RunNumber run) const {
  std::vector<uint32_t> own;
  std::vector<ListPrefix> lists(pack_lists.size());
  for (const Saved& entry : saved) {
    if (run_of(entry.trigger) == run) {
      own.insert(own.end(), entry.packs.begin(), entry.packs.end());
      for (const ListPrefix prefix : entry.lists) {
        lists[prefix.list] = {prefix.list, std::max(prefix.packs, lists[prefix.list].packs)};
      }
    }
  }
  std::vector<uint32_t> places = packs_in(lists);
  places.insert(places.end(), own.begin(), own.end());
  return each_once(std::move(places));
}

Result<PageBody> Page::body() const {
  std::optional<PageBody> body = decode<PageBody>(encoded_body.view(), header.format);
  const auto is_own_list = [&](ListPrefix prefix) {
    return prefix.list < body->pack_lists.size() && prefix.packs <= body->pack_lists[prefix.list].size();
  };
  const auto names_own_packs = [&](const Saved& saved) {
    return are_below(saved.packs, body->packs.size()) && std::ranges::all_of(saved.lists, is_own_list);
  };
  const auto lists_own_packs = [&](const auto& list) { return are_below(list, body->packs.size()); };
  const auto is_sound = [&](const Interim& interim) {
    return !interim.awaited.empty() && std::ranges::all_of(interim.records, names_own_packs);
  };
  if (!body || !std::ranges::all_of(body->saved, names_own_packs) ||
      !std::ranges::all_of(body->interim, is_sound) ||
      !std::ranges::all_of(body->pack_lists, lists_own_packs)) {
    return failure("log page {} is malformed", header.number);
  }
  return std::move(*body);
}

bool Page::for_each_entry(absl::FunctionRef<void(const Accepted&)> on_accepted,
                          absl::FunctionRef<void(const Saved&)> on_saved) const {
  Decoder decoder(encoded_body.view(), header.format);
  const PageBody layout;
  codec::for_each_field(layout, header.format, [&]<class Entry>(const std::vector<Entry>& /*field*/) {
    if constexpr (std::same_as<Entry, Accepted>) {
      decoder.get_each<Entry>(on_accepted);
    } else if constexpr (std::same_as<Entry, Saved>) {
      decoder.get_each<Entry>(on_saved);
    } else {
      decoder.get_each<Entry>([](const Entry& /*entry*/) {});
    }
  });
  return decoder.ok() && decoder.rest().empty();
}

Result<Page> parse_page(const BlobRef& ref, const Bytes& bytes) {
  FormatVersion format = 0;
  Decoder(bytes.view()).get(format);
  if (format < 1 || format > newest_version) {
    return failure("a log page has format {}, and this version reads formats 1 to {}", format,
                   newest_version);
  }
  Page page{.ref = ref};
  Decoder decoder(bytes.view(), format);
  decoder.get(page.header);
  if (!decoder.ok()) {
    return failure("a log page has a malformed header");
  }
  page.encoded_body = bytes.slice(bytes.size() - decoder.rest().size(), decoder.rest().size());
  return page;
}

}  // namespace pluck
