// A program may exit with a gateway or a feed still open. OpenSSL and the HTTP library then tear
// down their globals while the directory's thread may be using them. So exit() waits for that.
#pragma once

namespace headroom::directory {

// Hold one around each use of those libraries. Leave the use out unless it is open.
class ExitGate {
public:
    ExitGate();
    ~ExitGate();
    ExitGate(const ExitGate&) = delete;
    ExitGate& operator=(const ExitGate&) = delete;

    [[nodiscard]] bool is_open() const { return is_open_; }
    // Call it after a use that has run to its end, and so has made all the globals that it needs.
    static void cover_new_globals();

private:
    bool is_open_ = false;
};

}  // namespace headroom::directory
