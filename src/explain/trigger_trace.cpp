#include "explain/trigger_trace.h"

namespace pluck {
namespace {

/// Each check has storage nodes read a whole blob, and data taking comes first.
constexpr size_t checks_at_once = 4;

void note_entries(TriggerTrace& trace, const Page& page, const PageBody& body) {
  const TriggerId trigger = trace.record.accepted.trigger;
  const TriggerTrace::Entry entry{page.header.number, page.header.epoch, page.header.written_at};
  if (std::ranges::count(body.accepted, trigger, &Accepted::trigger) > 0) {
    trace.accepted = entry;
    trace.blobs.push_back({TriggerTrace::Blob::Holds::decision, page.ref});
  }
  if (std::ranges::count(body.saved, trigger, &Saved::trigger) > 0) {
    trace.saved = entry;
    trace.blobs.push_back({TriggerTrace::Blob::Holds::record, page.ref});
  }
}

Result<> find_entries(Client& client, const RunInfo& run, TriggerTrace& trace) {
  const auto has_entry = [trigger = trace.record.accepted.trigger](const PageContents& pages) {
    return pages.accepted.contains(trigger) || pages.saved.contains(trigger);
  };
  return client.read_pages(run, run.first_page, has_entry, std::bind_front(note_entries, std::ref(trace)),
                           [](const Hole& /*hole*/) {});
}

void find_copies(Client& client, std::span<TriggerTrace::Blob> blobs) {
  size_t asked = 0;
  size_t answered = 0;
  client.work_until([&] {
    for (; asked < std::min(blobs.size(), answered + checks_at_once); ++asked) {
      client.blobs().find_copies(blobs[asked].ref, [&, place = asked](std::vector<StorageId> copies) {
        std::ranges::sort(copies);
        blobs[place].copies = std::move(copies);
        ++answered;
      });
    }
    return answered == blobs.size();
  });
}

}  // namespace

Result<TriggerTrace> trace_trigger(Client& client, const RunInfo& run, Record record) {
  TriggerTrace trace{std::move(record)};
  PLUCK_TRY(find_entries(client, run, trace));
  if (!run.released) {
    for (const PackRef& pack : trace.record.packs) {
      trace.blobs.push_back({TriggerTrace::Blob::Holds::samples, pack.blob});
    }
  }
  find_copies(client, trace.blobs);
  return trace;
}

}  // namespace pluck
