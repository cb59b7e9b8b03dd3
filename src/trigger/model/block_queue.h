#pragma once

#include <boost/container/deque.hpp>

namespace pluck {

/// For what there is one of for each trigger. std::deque would allocate for every two or three.
template <class T>
using BlockQueue =
    boost::container::deque<T, void, boost::container::deque_options_t<boost::container::block_size<64>>>;

}  // namespace pluck
