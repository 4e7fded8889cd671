// A program may exit with a gateway or a feed still open. OpenSSL and the HTTP library then tear
// down their globals while our threads may be using them. So exit() waits for each use, and no
// other begins. Asking OpenSSL to keep its globals is not enough: the program may have started it
// before it loaded us.
#pragma once

#include <cstdint>

namespace headroom::runtime {

// Hold one around each use of such a library. Leave the use out unless it is open.
class ExitGate {
public:
    enum class Library : std::uint8_t {
        openssl,  // It stays open for the destructors of the program's own globals.
        http,     // With the OpenSSL that it uses.
    };
    static constexpr const char* why_shut = "the program is exiting";

    explicit ExitGate(Library library = Library::openssl);
    ~ExitGate();
    ExitGate(const ExitGate&) = delete;
    ExitGate& operator=(const ExitGate&) = delete;

    [[nodiscard]] bool is_open() const { return is_open_; }
    // Call it after a use that has run to its end, and so has made all the globals that it needs.
    static void cover_new_http_globals();

private:
    Library library_;
    bool is_open_ = false;
};

}  // namespace headroom::runtime
