// One process's way to its host's note in memory, which outlives it.
#pragma once

#include "note/note_keeper.h"
#include "support/sim_process.h"

namespace pluck {

class SimNoteStore final : public NoteStore {
 public:
  SimNoteStore(SimProcess& process, std::optional<HostNote>& note) : process_(process), note_(note) {}

  void consult(std::optional<HostNote> offer, std::function<void(Noted)> done) override {
    process_.post_after(2ms, [=, this] {
      const std::optional<HostNote> next = offer ? moved_on(note_, *offer) : std::nullopt;
      note_ = next ? next : note_;
      done(next ? Noted{.has_taken = true} : Noted{.note = note_});
    });
  }

 private:
  SimProcess& process_;
  std::optional<HostNote>& note_;
};

}  // namespace pluck
