// How a sealed page becomes bytes.
#pragma once

#include "trigger/commit/page_draft.h"

namespace pluck {

/// All that a page depends on.
struct PageText {
  PageHeader header;  ///< Its contents lack what follows from the draft.
  PageDraft draft;
  size_t most_bytes = 0;  ///< About what the body takes at most.
};

struct EncodedPage {
  PageHeader header;
  std::vector<Bytes> parts;  ///< The header and the body.
  Checksum sum{};
};

/// It changes nothing that the text refers to, so two threads may do it at once.
EncodedPage encode_page(const PageText& text);

}  // namespace pluck
