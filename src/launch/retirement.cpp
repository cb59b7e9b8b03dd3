#include "launch/retirement.h"

#include <map>

#include "client/client.h"
#include "format/etcd_messages.h"

namespace pluck {
namespace {

constexpr Duration repeat_every = 200ms;
/// Long enough for etcd nodes to find that a node which has just died is silent.
constexpr Duration etcd_patience = 5s;

/// Repeats a word to the nodes of one role until their latest answers are as wanted, or time runs out.
template <class Word, class Answer>
class Errand final : public Machine {
 public:
  using Answers = std::map<uint32_t, Answer>;  ///< By the nodes' index.
  using IsDone = std::function<bool(const Answers&)>;

  static Result<Answers> run(const Config& config, Role role, Word word, Duration limit, IsDone is_done) {
    const Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
    PLUCK_TRY(world);
    Errand errand(**world, config.nodes_of(role), word, limit, std::move(is_done));
    (*world)->run(errand);
    if (const std::optional<Error> refusal = (*world)->refusal(); refusal && errand.answers_.empty()) {
      return tl::unexpected(*refusal);
    }
    return std::move(errand.answers_);
  }

  void on_open(Peer peer) override { world_.send(peer, word_); }

  bool on_message(Peer peer, const Message& message) override {
    return dispatch<Answer>(
        message, [&](Answer answer) { answers_[index_of(peer, nodes_).value()] = std::move(answer); });
  }

  Instant step() override {
    if (is_done_(answers_) || world_.now() >= deadline_) {
      world_.stop();
    } else if (world_.now() >= repeat_at_) {
      repeat_at_ = world_.now() + repeat_every;
      for (const Node& node : nodes_) {
        world_.dial(node.id);
        world_.send(peer_of(node), word_);
      }
    }
    return repeat_at_;
  }

 private:
  Errand(SocketWorld& world, std::span<const Node> nodes, Word word, Duration limit, IsDone is_done)
      : world_(world),
        nodes_(nodes),
        word_(word),
        deadline_(world.now() + limit),
        is_done_(std::move(is_done)) {}

  SocketWorld& world_;
  std::span<const Node> nodes_;
  Word word_;
  Instant deadline_;
  IsDone is_done_;
  Instant repeat_at_;
  Answers answers_;
};

Result<> go_on_without(const Config& config, StorageId storage) {
  const auto one_leads = [](const auto& answers) {
    return std::ranges::any_of(answers, [](const auto& entry) { return entry.second.leading; });
  };
  const auto answers = Errand<GoOnWithout, TriggerStatus>::run(config, Role::trigger, {storage},
                                                               Client::default_patience, one_leads);
  PLUCK_TRY(answers);
  if (one_leads(*answers)) {
    return {};
  }
  return failure("no trigger node leads even without it ({}); repeat the command once that is mended",
                 answers->empty() ? "none answers" : answers->begin()->second.activity);
}

Result<> retire_storage(const Config& config, const Node& node, Client& client, const ClusterStatus& status) {
  const auto stays = [&](const Node& other) { return other.id != node.id && !status.is_retired(other.id); };
  if (std::ranges::count_if(config.nodes_of(Role::storage), stays) < 2) {
    return failure("that would leave fewer than two storage nodes; add one to the configuration first");
  }
  if (!status.leader) {
    PLUCK_TRY(go_on_without(config, StorageId{node.index}));
  }
  return client.command(SetRetired{StorageId{node.index}, true});
}

Result<> retire_etcd(const Config& config, const Node& node, const ClusterStatus& status) {
  const std::span<const Node> nodes = config.nodes_of(Role::etcd);
  if (status.reports.at(node.id.value)) {
    return failure("{} answers, so it is not gone", node.name);
  }
  const auto objector = [&](const std::map<uint32_t, EtcdState>& answers) {
    return std::ranges::find_if(nodes, [&](const Node& other) {
      const auto answer = answers.find(other.index);
      return other.id != node.id && (answer == answers.end() || answer->second.retired != node.index);
    });
  };
  for (const Node& other : nodes) {
    if (other.id != node.id && !status.reports.at(other.id.value)) {
      return failure("{} does not answer either, and etcd needs two members; start or replace one of the two",
                     other.name);
    }
  }
  const auto answers =
      Errand<RetireEtcd, EtcdState>::run(config, Role::etcd, {node.index}, etcd_patience,
                                         [&](const auto& so_far) { return objector(so_far) == nodes.end(); });
  PLUCK_TRY(answers);
  if (const auto other = objector(*answers); other != nodes.end()) {
    return answers->contains(other->index) ? failure("{} still hears from {}", other->name, node.name)
                                           : failure("{} does not answer", other->name);
  }
  return {};
}

}  // namespace

Result<> retire_node(const Config& config, const Node& node) {
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  const Result<ClusterStatus> status = (*client)->status();
  PLUCK_TRY(status);
  if (std::ranges::none_of(status->reports, &std::optional<Report>::has_value)) {
    return failure("no node answers; start the others with `pluck up`, and repeat this while it waits");
  }
  return node.role == Role::storage ? retire_storage(config, node, **client, *status)
                                    : retire_etcd(config, node, *status);
}

Result<> reinstate_node(const Config& config, const Node& node) {
  if (node.role == Role::etcd) {
    return {};  // The others take it back as soon as they hear from it.
  }
  return Client::connect(config).and_then([&](const std::unique_ptr<Client>& client) {
    return client->command(SetRetired{StorageId{node.index}, false});
  });
}

}  // namespace pluck
