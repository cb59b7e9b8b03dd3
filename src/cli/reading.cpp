#include "cli/reading.h"

namespace pluck {

CLI::App& add_reading(CommandLine& line, const std::string& name, const std::string& purpose,
                      ReadAction action) {
  auto address = std::make_shared<ArchiveAddress>();
  CLI::App& command = line.add_without_config(name, purpose, [&line, address, action = std::move(action)] {
    const auto through_cluster = [&](const Config& config) -> Result<> {
      PLUCK_TRY(Client::connect(config).and_then(&Client::check_is_up));
      return action(config);
    };
    return address->folder.empty() ? line.with_config(through_cluster) : action(Source(*address));
  });
  const auto take_folder = [address](const std::string& text) {
    if (text.empty()) {
      throw CLI::ValidationError("--archive", R"("" is not a folder)");
    }
    address->folder = text;
  };
  CLI::Option* archive = command.add_option_function<std::string>(
      "--archive", take_folder, "Read this folder of an archive, with no cluster and no configuration");
  command.add_option("--origin", address->origin, "Which cluster or history, if the archive has several")
      ->needs(archive->type_name("DIR"))
      ->type_name("ID");
  return command;
}

CLI::App& add_run_reading(CommandLine& line, const std::string& name, const std::string& purpose,
                          const std::shared_ptr<RunOptions>& options, ReadAction action) {
  CLI::App& command =
      add_reading(line, name, purpose, [=, action = std::move(action)](const Source& source) -> Result<> {
        if (!options->names_run) {
          const Result<RunNumber> latest = source.open().and_then(&Reader::latest_run);
          PLUCK_TRY(latest);
          options->run = *latest;
        }
        const Result<Duration> clock_offset = source.clock_offset(options->run);
        PLUCK_TRY(clock_offset);
        options->clock_offset = *clock_offset;
        return action(source);
      });
  options->add_to(command);
  command.get_option("--run")->required(false)->description("The run's number (default: the latest)");
  return command;
}

}  // namespace pluck
