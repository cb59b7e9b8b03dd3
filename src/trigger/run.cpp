#include "trigger/run.h"

#include <ctime>

#include "core/cores.h"
#include "core/free_memory.h"
#include "etcd/etcd_register.h"
#include "logbook/logbook_keeper.h"
#include "net/socket_world.h"
#include "note/note_file.h"
#include "recall/folder_pages.h"
#include "trigger/model/shard_layout.h"
#include "trigger/trigger_node.h"

namespace pluck {
namespace {

Duration processor_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Result<> run_trigger(const Config& config, const Node& node) {
  const auto world = SocketWorld::create(config, node.id);
  PLUCK_TRY(world);
  const auto etcd = connect_etcd(**world, config, node.host);
  PLUCK_TRY(etcd);
  const auto wake = [&world] { (*world)->post([] {}); };
  const uint32_t threads = shard_threads(config, available_cores());
  LogbookKeeper keeper(**world, config, node);
  const Chronicle chronicle = [&](Occurrence told) {
    LogbookEntry entry = new_entry(std::move(told.kind), std::move(told.text), (*world)->clock());
    entry.id = told.id.value_or(entry.id);
    entry.revision = told.revision;
    keeper.book().merge(std::move(entry));
  };
  const std::unique_ptr<Machine> machine = make_trigger_node(
      **world, **etcd, config, node, threads, processor_time, open_archived_pages(wake), &chronicle,
      {knock_through(**world, config), available_memory(), [] { return stolen_time(); }});
  run_with_note(**world, config, node, keeper.beside(*machine));
  return {};
}

}  // namespace pluck
