#include "frontend/roster.h"

#include <condition_variable>
#include <set>

#include "config/files.h"
#include "config/secrets.h"
#include "runtime/log.h"

namespace headroom::frontend {

constexpr Duration look_every = 200ms;

void Roster::update(const std::vector<Credentials>& clients, Switchboard& switchboard,
                    std::initializer_list<Service*> services) {
    std::set<std::string_view> listed;
    for (const Credentials& client : clients) {
        listed.insert(client.name);
        const auto [place, is_new] =
            permits_.try_emplace(client.name, client, switchboard.backend());
        if (!is_new) {
            place->second.restate(client);
            continue;
        }
        for (Service* service : services) service->add_client(place->second);
    }
    for (auto& [name, permit] : permits_) {
        if (!listed.contains(name)) permit.revoke();
    }
    if (permits_.size() > 1) switchboard.begin_sharing();
}

std::optional<Result<std::vector<Credentials>>> ClientsText::look() {
    const std::optional<Result<std::string>> text(config::read_private_file(path_));
    if (std::exchange(seen_, text) != text || std::exchange(taken_, text) == text)
        return std::nullopt;
    return text->and_then([&](const std::string& whole) -> Result<std::vector<Credentials>> {
        // A full disk leaves it so.
        if (whole.empty()) return failure("{} is empty", path_.string());
        return parse_clients(whole, path_.string());
    });
}

ClientsWatch::ClientsWatch(std::filesystem::path path,
                           std::function<void(const std::vector<Credentials>&)> prepare)
    : thread_([this, text = ClientsText(std::move(path)),
               prepare = std::move(prepare)](const std::stop_token& stop) mutable {
          std::condition_variable_any never;
          while (!stop.stop_requested()) {
              auto clients = text.look();
              if (clients && *clients) prepare(**clients);
              if (clients && !*clients) {
                  runtime::Log("clients").write(
                      Severity::alert, "the logins stay as they were: " + clients->error());
              }
              std::unique_lock lock(mutex_);
              if (clients && *clients) fresh_ = std::move(**clients);
              never.wait_for(lock, stop, look_every, [] { return false; });
          }
      }) {}

std::optional<std::vector<Credentials>> ClientsWatch::take() {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    return lock ? std::exchange(fresh_, std::nullopt) : std::nullopt;
}

}  // namespace headroom::frontend
