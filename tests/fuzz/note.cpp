// A host's note, as its file or an offer has it, and what is done with the lineage in it.
#include "format/envelope.h"
#include "fuzz/target.h"
#include "note/note_file.h"

namespace pluck::fuzz {
namespace {

HostNote sound_note(uint64_t eras) {
  HostNote note{
      .committed = {Epoch{eras}, PageNumber{10 * eras}}, .run = RunNumber{3}, .retired = {StorageId{1}}};
  note.excluded.add({LinkId{2}, LinkId{4}});
  for (uint64_t era = 0; era < eras; ++era) {
    note.lineage.begin({EraId{era + 1}, {Epoch{era}, PageNumber{10 * era}}, RunNumber{1}});
  }
  note.lineage.give_up({ClusterId{7}, EraId{99}, note.committed}, {});
  return note;
}

std::vector<Bytes> seeds() {
  return {in_envelope(sound_note(2)), encode(sound_note(1), newest_version),
          encode(sound_note(max_eras + 1), newest_version)};
}

void use(const HostNote& note) {
  const HostNote sound = sound_note(3);
  moved_on(sound, note);
  if (const std::optional<HostNote> next = moved_on(note, sound)) {
    PLUCK_CHECK(next->position() == sound.position() && next->lineage.explains(note.position()));
  }
  Lineage lineage = sound.lineage;
  lineage.give_up(note.position(), note.lineage);
  PLUCK_CHECK(lineage.recent().explains(note.position()) || lineage.includes(note.position()));
}

/// The input also gets a good checksum, which no mutation would find.
void read(ByteView input) {
  const Bytes sealed =
      encode(Envelope{.sum = checksum(input), .contents = Bytes::copy_of(input)}, newest_version);
  for (const ByteView file : {input, sealed.view()}) {
    if (const std::optional<HostNote> note = parse_note(file)) {
      use(*note);
    }
  }
}

}  // namespace

const Target note_target{seeds, read, change_a_number};

}  // namespace pluck::fuzz
