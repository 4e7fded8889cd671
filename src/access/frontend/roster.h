// Who may log in to this gateway now, and the watch on the clients file that says so.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "frontend/service.h"
#include "frontend/switchboard.h"

namespace headroom::frontend {

// A permit lasts as long as this does, since a revoked client's orders live on.
class Roster {
public:
    void update(const std::vector<Credentials>& clients, Switchboard& switchboard,
                std::initializer_list<Service*> services);

private:
    std::map<std::string, Permit> permits_;
};

// Decides when a text of the clients file counts. An editor may be halfway through writing it, so
// it must be the same at two looks in a row.
class ClientsText {
public:
    explicit ClientsText(std::filesystem::path path) : path_(std::move(path)) {}
    // It gives each new list, or what is wrong with it, once.
    std::optional<Result<std::vector<Credentials>>> look();

private:
    std::filesystem::path path_;
    std::optional<Result<std::string>> seen_;
    std::optional<Result<std::string>> taken_;
};

// Looks from a thread of its own, as the check's must not wait for a disk.
class ClientsWatch {
public:
    // `prepare` is called on that thread, before take() gives the list.
    ClientsWatch(std::filesystem::path path,
                 std::function<void(const std::vector<Credentials>&)> prepare);
    std::optional<std::vector<Credentials>> take();

private:
    std::mutex mutex_;
    std::optional<std::vector<Credentials>> fresh_;
    std::jthread thread_;
};

}  // namespace headroom::frontend
