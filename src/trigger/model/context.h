#pragma once

#include "blob/blob_store.h"
#include "net/register.h"
#include "net/world.h"
#include "trigger/model/builder_watch.h"
#include "trigger/model/chronicle.h"

namespace pluck {

class LateWitnesses;
class NoteWatch;
class PageArchive;
class Reception;
class Scribe;
class ShardSeats;

/// With less room than this on the disks, every trigger is refused.
inline constexpr uint64_t least_free_bytes = 1U << 20;
inline constexpr std::optional<uint32_t> no_successor;

/// The most by which a storage node pads a blob.
inline constexpr uint64_t padding_bytes = 4096;
constexpr uint64_t padded_size(uint64_t bytes) {
  return (bytes + padding_bytes - 1) / padding_bytes * padding_bytes;
}

/// What a trigger node has whether it leads or stands by.
struct TriggerContext {
  World& world;
  Register& etcd;
  BlobStore& blobs;
  BuilderWatch& builders;
  ShardSeats& seats;
  NoteWatch& notes;
  LateWitnesses& late_witnesses;
  const Config& config;
  const Node& self;
  PageArchive& archive;
  /// The standby to which a leader is to hand over, once there is one.
  const std::optional<uint32_t>& successor = no_successor;
  const Chronicle* chronicle = nullptr;
  uint64_t free_memory = 0;  ///< Of its host, when the node started.
  // Without these two, the sequencer encodes its answers and its pages itself.
  Reception* reception = nullptr;
  Scribe* scribe = nullptr;

  void tell(Occurrence occurrence) const {
    if (chronicle != nullptr) {
      (*chronicle)(std::move(occurrence));
    }
  }

  /// Whether this node reaches enough of the others to save records.
  bool is_fit_to_lead() const { return blobs.can_store(BlobKind::page) && builders.any_answers(); }
};

}  // namespace pluck
