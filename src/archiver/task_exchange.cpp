#include "archiver/task_exchange.h"

namespace pluck {
namespace {

/// One reads back while another writes. More would only take memory.
constexpr size_t shares_at_once = 3;
constexpr Duration dial_every = 100ms;

}  // namespace

std::shared_ptr<TaskExchange::Asked> TaskExchange::ask(uint32_t archiver, ArchiveTask task,
                                                       Duration patience) {
  return asked_[next_request_++] =
             std::make_shared<Asked>(Asked{archiver, std::move(task), patience, world_.now()});
}

template <class Body>
void TaskExchange::tell(Peer peer, Body body) {
  if (peer == self_) {
    handle(peer, std::move(body));
  } else {
    world_.send(peer, body);
  }
}

void TaskExchange::on_close(Peer peer) {
  std::erase_if(served_, [&](const Served& served) { return served.asker == peer; });
  for (const auto& [request, asked] : asked_) {
    if (peer_of(archivers_[asked->archiver]) == peer && !asked->unsent && !asked->result) {
      asked->result = {.error = "its connection closed"};
    }
  }
}

bool TaskExchange::on_message(Peer peer, const Message& message) {
  return dispatch<AskTask, TaskAnswer>(message, [&](auto body) { handle(peer, std::move(body)); });
}

void TaskExchange::handle(Peer peer, AskTask asked) {
  std::erase_if(
      served_, [&](const Served& served) { return served.asker == peer && served.request == asked.request; });
  if (asked.task) {
    served_.push_back({peer, asked.request, std::move(*asked.task)});
  }
}

void TaskExchange::handle(Peer peer, TaskAnswer answer) {
  const auto found = asked_.find(answer.request);
  if (found != asked_.end() && peer_of(archivers_[found->second->archiver]) == peer &&
      !found->second->result) {
    found->second->heard_at = world_.now();
    found->second->result = std::move(answer.result);
  }
}

void TaskExchange::step() {
  pass_on_news();
  follow_asked();
  start_served();
}

void TaskExchange::follow_asked() {
  std::set<Peer> needed;
  for (auto entry = asked_.begin(); entry != asked_.end();) {
    const auto& [request, asked] = *entry;
    const Peer peer = peer_of(archivers_[asked->archiver]);
    if (!asked->result && world_.now() > asked->heard_at + asked->patience) {
      asked->result = {.error = fmt::format("it has made no progress for {:g} s", seconds(asked->patience))};
    }
    if (asked->result || asked.use_count() == 1) {
      tell(peer, AskTask{request});
      entry = asked_.erase(entry);
      continue;
    }
    needed.insert(peer);
    send_once_open(request, *asked);
    ++entry;
  }
  for (const Peer peer : std::exchange(dialled_, needed)) {
    if (!needed.contains(peer) && world_.is_open(peer)) {
      world_.close(peer);
    }
  }
}

void TaskExchange::send_once_open(uint64_t request, Asked& asked) {
  if (!asked.unsent) {
    return;
  }
  if (const Peer peer = peer_of(archivers_[asked.archiver]); peer == self_ || world_.is_open(peer)) {
    tell(peer, AskTask{request, std::exchange(asked.unsent, std::nullopt)});
  } else if (world_.now() >= asked.dial_at) {
    asked.dial_at = world_.now() + dial_every;
    world_.dial_once(peer);
  }
}

void TaskExchange::pass_on_news() {
  bool has_news = false;
  served_.remove_if([&](const Served& served) {
    for (std::optional<TaskNews> news; served.running && (news = served.running->next_news());) {
      has_news = true;
      if (auto* result = std::get_if<TaskResult>(&*news)) {
        for (const VolumeFile& file : result->files) {
          written_bytes_ += file.size;
        }
        tell(served.asker, TaskAnswer{served.request, std::move(*result)});
        return true;
      }
      tell(served.asker, TaskAnswer{served.request});
    }
    return false;
  });
  // A task that waits its turn gets further as those before it do.
  for (const Served& served : served_) {
    if (has_news && !served.running) {
      tell(served.asker, TaskAnswer{served.request});
    }
  }
}

void TaskExchange::start_served() {
  size_t shares = 0;
  size_t of_dumps = 0;
  for (Served& served : served_) {
    const auto* share = std::get_if<WriteShare>(&served.task.what);
    // A dump may take hours, so it leaves a place to later volumes.
    if (share != nullptr && is_dump_volume(share->attempt.name.number) && ++of_dumps >= shares_at_once) {
      continue;
    }
    const bool may_run = share == nullptr || ++shares <= shares_at_once;
    if (may_run && !served.running) {
      served.running = work_.start(served.task);
    }
  }
}

}  // namespace pluck
