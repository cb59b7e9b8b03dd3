#include "cli/link_options.h"

#include "cli/read_options.h"
#include "records/peek.h"
#include "records/query_text.h"

namespace pluck {
namespace {

void add_numbers(CLI::App& command, const std::string& name, RangeSet<uint64_t>& numbers,
                 const std::string& purpose) {
  const auto take = [name, &numbers](const std::string& text) {
    numbers.add(option_value(name, parse_number_list(text, UINT32_MAX - 1)));
  };
  command.add_option_function<std::string>(name, take, purpose)->type_name("LIST")->trigger_on_parse();
}

}  // namespace

void LinkOptions::add_to(CLI::App& command) {
  add_numbers(command, "--links", links_, "These links, such as 70-79,133 (default all that are installed)");
  add_numbers(command, "--modules", modules_, "All links of these modules, such as 3,4");
}

Result<RangeSet<LinkId>> LinkOptions::chosen(const Config& config) const {
  return links_to_peek_at(modules_, links_, config.detector, config.uninstalled);
}

}  // namespace pluck
