#include "runtime/host_names.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <condition_variable>
#include <cstring>
#include <map>
#include <mutex>

#include "runtime/clock.h"
#include "runtime/quiet_thread.h"

namespace headroom::runtime {
namespace {

constexpr Duration answer_life = 1s;
// Longer than a sound name server takes. Beyond it, old addresses are better than none.
constexpr Duration look_up_patience = 200ms;

struct HostName {
    std::vector<in_addr_t> numbers;
    std::map<std::uint16_t, in_addr_t> chosen;  // By port, once the first has been passed over.
    std::string problem;                        // Of the last look-up.
    std::optional<Instant> asked_at;            // While one is under way.
    Instant stale_at;

    [[nodiscard]] bool is_unknown() const { return numbers.empty() && problem.empty(); }
    [[nodiscard]] bool is_awaited() const {
        return is_unknown() || (asked_at && now() < *asked_at + look_up_patience);
    }
    // Servers shuffle their answers, so the choice is kept as an address, and not as a place.
    [[nodiscard]] in_addr_t number_for(std::uint16_t port) const {
        const auto choice = chosen.find(port);
        const bool stands = choice != chosen.end() && std::ranges::count(numbers, choice->second);
        return stands ? choice->second : numbers.front();
    }
};

struct NameBook {
    std::mutex mutex;
    std::condition_variable answered;
    std::map<std::string, HostName> names;
};

// It is never destroyed, as a look-up can't be stopped and may outlast main().
NameBook& name_book() {
    static NameBook& book = *new NameBook;
    return book;
}

sockaddr_in socket_address(in_addr_t number, std::uint16_t port) {
    return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {number}};
}

std::optional<sockaddr_in> written_out(const Address& address) {
    in_addr number{};
    if (inet_pton(AF_INET, address.host.c_str(), &number) != 1) return std::nullopt;
    return socket_address(number.s_addr, address.port);
}

void ask_name_server(const std::string& host) {
    const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
    addrinfo* found = nullptr;
    const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found);
    std::vector<in_addr_t> numbers;
    for (const addrinfo* each = error == 0 ? found : nullptr; each; each = each->ai_next) {
        sockaddr_in address{};
        std::memcpy(&address, each->ai_addr, sizeof address);
        if (std::ranges::count(numbers, address.sin_addr.s_addr) == 0)
            numbers.push_back(address.sin_addr.s_addr);
    }
    if (error == 0) freeaddrinfo(found);

    const std::lock_guard lock(name_book().mutex);
    HostName& name = name_book().names[host];
    name.problem = error == 0 ? "" : fmt::format("can't resolve {}: {}", host, gai_strerror(error));
    // The same addresses keep their order, or a shuffle could hide one from those who go round.
    if (error == 0 && !std::ranges::is_permutation(numbers, name.numbers)) name.numbers = numbers;
    name.asked_at.reset();
    name.stale_at = now() + answer_life;
    name_book().answered.notify_all();
}

// The caller holds the book's mutex.
HostName& freshened(const std::string& host) {
    HostName& name = name_book().names[host];
    if (!name.asked_at && now() >= name.stale_at) {
        name.asked_at = now();
        start_quiet_thread([host] { ask_name_server(host); }).detach();
    }
    return name;
}

}  // namespace

Result<std::optional<sockaddr_in>> address_to_call(const Address& address) {
    if (const auto plain = written_out(address)) return plain;
    const std::lock_guard lock(name_book().mutex);
    const HostName& name = freshened(address.host);
    if (name.is_awaited()) return std::nullopt;
    if (name.numbers.empty()) return tl::unexpected(name.problem);
    return socket_address(name.number_for(address.port), address.port);
}

std::optional<sockaddr_in> known_address(const Address& address) {
    if (const auto plain = written_out(address)) return plain;
    const std::lock_guard lock(name_book().mutex);
    const HostName& name = name_book().names[address.host];
    if (name.numbers.empty()) return std::nullopt;
    return socket_address(name.number_for(address.port), address.port);
}

void pass_over(const Address& address, const sockaddr_in& tried) {
    if (written_out(address)) return;
    const std::lock_guard lock(name_book().mutex);
    HostName& name = name_book().names[address.host];
    auto next = std::ranges::find(name.numbers, tried.sin_addr.s_addr);
    if (next == name.numbers.end() || *next != name.number_for(address.port)) return;
    name.chosen[address.port] = ++next == name.numbers.end() ? name.numbers.front() : *next;
}

void look_up_together(std::span<const Address> addresses) {
    std::unique_lock lock(name_book().mutex);
    std::vector<const HostName*> names;
    for (const Address& address : addresses) {
        if (!written_out(address)) names.push_back(&freshened(address.host));
    }
    const auto are_all_told = [&] { return std::ranges::none_of(names, &HostName::is_unknown); };
    const auto has_number = [](const HostName* name) { return !name->numbers.empty(); };
    name_book().answered.wait(lock, [&] {
        return names.size() < addresses.size() || std::ranges::any_of(names, has_number) ||
               are_all_told();
    });
    name_book().answered.wait_for(lock, look_up_patience, are_all_told);
}

Result<sockaddr_in> resolve(const Address& address) {
    if (const auto plain = written_out(address)) return *plain;
    std::unique_lock lock(name_book().mutex);
    const HostName& name = freshened(address.host);
    while (name.is_awaited()) name_book().answered.wait_for(lock, look_up_patience);
    if (name.numbers.empty()) return tl::unexpected(name.problem);
    return socket_address(name.numbers.front(), address.port);
}

std::string numeric_host(const Address& address) {
    const auto resolved = resolve(address);
    if (!resolved) return address.host;
    std::array<char, INET_ADDRSTRLEN> text{};
    return inet_ntop(AF_INET, &resolved->sin_addr, text.data(), text.size());
}

}  // namespace headroom::runtime
