#include "format/page.h"

#include <array>

#include "format/codec.h"

namespace pluck {

std::string_view name_of(RunPhase phase) {
  constexpr std::array names{"stopped", "running", "paused", "stopping"};
  return names.at(static_cast<size_t>(phase));
}

std::string_view name_of(DeadCause cause) {
  constexpr std::array names{"paused", "leaderless",    "storage", "backlog",
                             "module", "large_backlog", "readout", "link"};
  return names.at(static_cast<size_t>(cause));
}

Result<PageBody> Page::body() const {
  std::optional<PageBody> body = decode<PageBody>(encoded_body.view(), header.format);
  const auto names_own_packs = [&](const Saved& saved) {
    return std::ranges::all_of(saved.packs, [&](uint32_t pack) { return pack < body->packs.size(); });
  };
  if (!body || !std::ranges::all_of(body->saved, names_own_packs)) {
    return failure("log page {} is malformed", header.number);
  }
  return std::move(*body);
}

bool Page::for_each_entry(absl::FunctionRef<void(const Accepted&)> on_accepted,
                          absl::FunctionRef<void(const Saved&)> on_saved) const {
  static_assert(boost::pfr::tuple_size_v<PageBody> == 4);
  Decoder decoder(encoded_body.view(), header.format);
  decoder.get_each<RunEvent>([](const RunEvent& /*event*/) {});
  decoder.get_each<Accepted>(on_accepted);
  decoder.get_each<PackRef>([](const PackRef& /*pack*/) {});
  decoder.get_each<Saved>(on_saved);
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
