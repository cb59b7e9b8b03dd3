#include "log/run_comment.h"

#include <boost/locale/encoding_utf.hpp>

#include "format/page.h"

namespace pluck {

Result<> check_comment(const std::string& comment) {
  if (comment.size() > max_comment_bytes) {
    return bad_input("the comment has {} bytes, and the limit is {}", comment.size(), max_comment_bytes);
  }
  if (comment.find('\0') != std::string::npos || boost::locale::conv::utf_to_utf<char>(comment) != comment) {
    return bad_input("the comment must be UTF-8 text, without NULs");
  }
  return {};
}

}  // namespace pluck
