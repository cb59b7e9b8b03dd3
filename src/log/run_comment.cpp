#include "log/run_comment.h"

#include <boost/locale/encoding_utf.hpp>

#include "format/page.h"

namespace pluck {

Result<> check_is_text(std::string_view what, const std::string& text) {
  if (text.find('\0') != std::string::npos || boost::locale::conv::utf_to_utf<char>(text) != text) {
    return bad_input("{} must be UTF-8 text, without NULs", what);
  }
  return {};
}

Result<> check_comment(const std::string& comment) {
  if (comment.size() > max_comment_bytes) {
    return bad_input("the comment has {} bytes, and the limit is {}", comment.size(), max_comment_bytes);
  }
  return check_is_text("the comment", comment);
}

}  // namespace pluck
