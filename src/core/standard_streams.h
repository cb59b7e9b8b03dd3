#pragma once

namespace pluck {

/// Call it before opening anything. Otherwise the first file or socket would get a closed stream's number,
/// and be read or written in its place. Using the stream still fails.
void occupy_closed_streams();

}  // namespace pluck
