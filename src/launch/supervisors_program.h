#pragma once

namespace pluck {

/// A supervisor starts nodes by its program's path, where an upgrade may since have put another version,
/// which the running nodes may refuse. In a node that was started so, this runs the supervisor's own program
/// in the process's place, and does not return. The node does it since the supervisor may be of any earlier
/// version.
void run_supervisors_program(char** arguments);

}  // namespace pluck
