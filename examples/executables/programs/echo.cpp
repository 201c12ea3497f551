// As echo.go, with threads, a condition variable and an exception. Usage: echo IP PORT
#include <arpa/inet.h>
#include <condition_variable>
#include <iostream>
#include <random>
#include <thread>

static int udp = socket(AF_INET, SOCK_DGRAM, 0), parts[4];
static std::mutex lock;
static std::condition_variable arrived;

static void serve() {
  for (unsigned char buffer[1100] = {};;) {
    sockaddr from;
    socklen_t size = sizeof from;
    recvfrom(udp, buffer, sizeof buffer, 0, &from, &size);
    if (buffer[0]) {
      std::lock_guard<std::mutex> held(lock);
      parts[buffer[1]]++;
      arrived.notify_all();
    } else {
      while (++buffer[0] <= 4) sendto(udp, buffer, sizeof buffer, 0, &from, size);
    }
  }
}

static void ask(unsigned slot, sockaddr_in peer, int count) {
  for (std::random_device entropy; count--;) {
    unsigned request[25] = {slot << 8, entropy()};
    std::unique_lock<std::mutex> held(lock);
    int wanted = parts[slot] + 4;
    sendto(udp, request, sizeof request, 0, (sockaddr *)&peer, sizeof peer);
    arrived.wait_for(held, std::chrono::milliseconds(500), [&] { return parts[slot] >= wanted; });
  }
}

int main(int, char **arguments) {
  auto address = [&](const char *ip) { return sockaddr_in{AF_INET, htons(atoi(arguments[2])), {inet_addr(ip)}, {}}; };
  sockaddr_in own = address(arguments[1]);
  if (bind(udp, (sockaddr *)&own, sizeof own)) return 1;
  std::thread(serve).detach();
  std::cout << "ready" << std::endl;
  int count;
  for (std::string verb, ip; std::cin >> verb >> ip >> count;) {
    std::vector<std::thread> askers;
    for (unsigned slot = 0; slot < 4; slot++) askers.emplace_back(ask, slot, address(ip.c_str()), count);
    for (auto &asker : askers) asker.join();
    try {
      throw std::runtime_error("done");
    } catch (const std::exception &thrown) {
      std::cout << thrown.what() << ' ' << parts[0] + parts[1] + parts[2] + parts[3] << ' ' << &thrown << std::endl;
    }
  }
}
