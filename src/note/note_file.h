#pragma once

#include <filesystem>

#include "net/socket_world.h"
#include "note/note_keeper.h"

namespace pluck {

/// <cluster dir>/HOST.note
std::filesystem::path note_path(const Config& config, const std::string& host);
/// Nothing if the bytes are damaged.
std::optional<HostNote> parse_note(ByteView bytes);
/// Nothing if there is none, or it is damaged. Fails if the file cannot be read.
Result<std::optional<HostNote>> read_note(const std::filesystem::path& path);
/// NoteStore::consult on a file. It blocks. Several processes may do it at once.
Noted consult_note(const std::filesystem::path& path, const std::optional<HostNote>& offer);

/// As SocketWorld::run, for a node, which then answers for its host's note too.
void run_with_note(SocketWorld& world, const Config& config, const Node& node, Machine& machine);

}  // namespace pluck
